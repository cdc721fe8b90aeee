#include "cli/cluster/access.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <random>

#include "base/wire.h"
#include "cli/cluster/certificate.h"
#include "cli/follow.h"
#include "cli/report.h"
#include "client/farm_requests.h"
#include "net/dialer.h"
#include "os/accounts.h"

namespace vproc::cli {
namespace {

namespace fs = std::filesystem;
using net::Outcome;
using Stage = net::Credentials::Stage;

constexpr double revocation_seconds = 20;

// A node that is two steps behind another cannot talk to it, and would lose its processes.
Outcome<> check_all_have(const net::Credentials& credentials) {
  const auto census = client::ask(client::TakeCensus{});
  if (!census)
    return net::failure("the cluster cannot be asked which credentials its nodes have: " +
                        census.error().message);
  std::vector<int> behind;
  for (const NodeId node : census->gaps) behind.push_back(number_of(node));
  for (const auto& [node, measures] : census->nodes) {
    const auto checksum = measures.find(std::string(client::TakeCensus::credentials_measure));
    if (checksum == measures.end() || checksum->second != credentials.checksum())
      behind.push_back(number_of(node));
  }
  if (behind.empty()) return {};
  return net::failure(
      fmt::format("these nodes have not loaded the credentials in this folder: {}", fmt::join(behind, ",")));
}

// A step replaces several files, and a key that does not match its certificate stops the machine's servers.
// So all are first written as drafts, the credentials last. Once that draft exists, the step can be finished.
constexpr std::array step_files{"etcd.key.next", "etcd.key", "etcd.crt", "credentials"};

fs::path draft_of(fs::path file) { return file += ".new"; }

// Waits until a file, or a folder's names, would outlast a loss of power. It need not exist.
Outcome<> make_lasting(const fs::path& path) {
  const net::Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file ? ::fsync(file.get()) == 0 || errno == EINVAL : errno == ENOENT) return {};
  return net::system_failure(path.native());
}

// Each name changes only once what came before it is on the disk.
Outcome<> put_drafts_in_place(const fs::path& folder) {
  for (const fs::path name : step_files) {
    const fs::path file = folder / name;
    if (auto synced = make_lasting(folder); !synced) return synced;
    if (::rename(draft_of(file).c_str(), file.c_str()) != 0 && errno != ENOENT)
      return net::system_failure(file.native());
  }
  return make_lasting(folder);
}

// etcd.crt is both our certificate, which comes first, and the list of those that we trust.
Outcome<> draft_etcd_key(const fs::path& folder, Stage from) {
  const fs::path list = folder / "etcd.crt", key = folder / "etcd.key", next_key = folder / "etcd.key.next";
  if (std::error_code ignored; !exists(key, ignored)) return {};
  const auto text = net::read_file(list);
  if (!text) return net::failure(text.error());
  if (is_foreign(*text)) return {};  // Only the operator's authority can give that etcd another.
  const std::size_t split = std::min(text->find("-----BEGIN", 1), text->size());
  const std::string first = text->substr(0, split), second = text->substr(split);
  if (from == Stage::settled) {
    return renew_certificate(first).and_then([&](const Certificate& next) {
      return net::write_file(draft_of(next_key), next.key, 0600).and_then([&] {
        return net::write_file(draft_of(list), first + next.certificate, 0600);
      });
    });
  }
  if (from == Stage::accepts_former) return net::write_file(draft_of(list), first, 0600);
  const auto next = net::read_file(next_key);
  if (second.empty() || !next)
    return net::failure(fmt::format("{} is missing: take every step in the folder where you took the first",
                                    next_key.native()));
  return net::write_file(draft_of(key), *next, 0600).and_then([&] {
    return net::write_file(draft_of(list), second + first, 0600);
  });
}

Outcome<> draft_step(const fs::path& folder, const net::Credentials& present) {
  std::error_code ignored;
  for (const fs::path name : step_files) fs::remove(draft_of(folder / name), ignored);
  const fs::path last = draft_of(folder / "credentials"), unfinished = draft_of(last);
  auto done = draft_etcd_key(folder, present.stage());
  if (done) done = present.advanced().save(unfinished);
  for (const fs::path name : step_files) {
    if (done) done = make_lasting(draft_of(folder / name));
  }
  if (done) done = make_lasting(unfinished);
  if (done) done = make_lasting(folder);
  if (done && ::rename(unfinished.c_str(), last.c_str()) != 0) return net::system_failure(last.native());
  return done;
}

std::string_view news_of(Stage reached) {
  switch (reached) {
    case Stage::accepts_next: return "Step 1 of 3: a new secret is accepted.";
    case Stage::accepts_former:
      return "Step 2 of 3: the new secret is used. Afterwards, users should fetch new tickets.";
    default: return "Step 3 of 3: the old secret, and the tickets made with it, are no longer accepted.";
  }
}

}  // namespace

int save_ticket(const fs::path& file) {
  // The name is replaced and not written through, so that no other user can be holding the ticket's file
  // open.
  std::error_code ignored;
  if (const auto old = fs::symlink_status(file, ignored); exists(old) && !is_regular_file(old))
    return complain(final_no, fmt::format("{} is not a regular file: save the ticket in one, and copy that",
                                          file.native()));
  net::Dialer dialer;
  const auto dialed = dialer.connect({.wants_passport = true});
  if (!dialed) return complain(dialed.error().retryable ? try_again : final_no, dialed.error().reason);
  if (dialed->channel->tls() != nullptr)
    return complain(final_no, "only a node of this machine can give you a ticket");
  if (!dialer.has_passport_from_node())
    return complain(final_no,
                    "a job cannot be given a ticket; log in to a machine of the cluster, and ask there");
  const net::Passport& passport = dialer.passport().value();
  if (const auto saved = net::write_file(file, encode(passport), 0600); !saved)
    return complain(final_no, saved.error());
  if (passport.ticket.claims.identity.uid == root_uid)
    warn(
        "this ticket makes whoever can read it root on every machine of the farm; an artist needs one of "
        "their own");
  return success;
}

// Our node may be a view behind, so a revocation that is older than this call can satisfy the first round.
int revoke_tickets(const std::string& user) {
  const auto id = os::user_named(user);
  if (!id)
    return complain(final_no, fmt::format("this machine knows no user {}; give the number instead", user));
  client::RevokeTickets request{Uid{*id}};
  auto reply = client::ask(request);
  for (int round = 0; round < 2 && reply; ++round) {
    request.up_to = reply->present;
    request.stamp = std::random_device()();
    reply = follow(request, revocation_seconds, [](const auto& so_far) { return so_far.in_force; });
    if (reply && !reply->in_force) return complain(try_again, "some node or coordinator is not answering");
  }
  if (!reply) return report(reply.error());
  fmt::print("The tickets of user {} are void. Jobs that they started run on: see `vp jobs`.\n", user);
  return success;
}

int rekey(const fs::path& folder, bool is_forced) {
  const fs::path file = folder / "credentials";
  const auto present = net::Credentials::load(file);
  if (!present) return complain(final_no, present.error());
  if (const auto ready = is_forced ? Outcome<>() : check_all_have(*present); !ready)
    return complain(try_again,
                    ready.error() + ". With --force, such nodes are cut off, and lose their processes");
  std::error_code ignored;
  const auto drafted = exists(draft_of(file), ignored) ? Outcome<>() : draft_step(folder, *present);
  const auto saved = drafted.and_then([&] { return put_drafts_in_place(folder); });
  if (!saved) return complain(final_no, saved.error());
  const Stage reached = present->advanced().stage();
  if (reached != Stage::accepts_next) fs::remove(folder / "etcd.key.next", ignored);
  fmt::print(
      "{}\nCopy credentials, etcd.crt and etcd.key from {} to every machine, and reload its nodes\n"
      "(`systemctl reload vpd`, or `vp cluster reload`). Restart the etcd members, one at a time.{}\n",
      news_of(reached), folder.native(), reached == Stage::settled ? "" : " Then run this again.");
  return success;
}

}  // namespace vproc::cli
