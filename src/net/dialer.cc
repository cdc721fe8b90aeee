#include "net/dialer.h"

#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <random>
#include <set>
#include <thread>

#include "base/wire.h"
#include "net/tls.h"

namespace vproc::net {
namespace {

constexpr Duration head_start = 100ms;  // Before the next node is tried as well.
// After so many refusals it is the farm that is not ready, and calls at full speed would add to its trouble.
constexpr std::size_t most_hurried_refusals = 64;

Outcome<std::optional<Passport>> saved_passport() {
  // With VP_TICKET, a machine can use the farm without holding its secret. It is off because a ticket must be
  // fetched each week, and a client beside a node needs none. Set it on workstations (SECURITY.md). No gain
  // was measured (journal/access.md, journal/transport.md).
  const char* path = std::getenv("VP_TICKET");
  if (path == nullptr || *path == '\0') return std::nullopt;
  const auto bytes = read_file(path);
  if (!bytes && farm_that_passed_on("VP_TICKET")) return std::nullopt;  // It is a workstation's own file.
  if (!bytes) return failure("VP_TICKET: " + bytes.error());
  auto passport = decode<Passport>(*bytes);
  if (!passport) return failure(fmt::format("VP_TICKET: {} was not made by `vp cluster ticket`", path));
  return passport;
}

bool is_of_another_cluster(const Directory& directory, const Passport& passport) {
  const auto is_in_passport = [&](NodeId node) {
    const auto entry = directory.find(node);
    return entry && passport.addresses.contains(node) && passport.addresses.at(node) == entry->address;
  };
  const std::vector<NodeId> nodes = directory.nodes();
  return !nodes.empty() && std::ranges::none_of(nodes, is_in_passport);
}

// Daemons that were killed leave their entries behind. One that is paused still has its socket.
bool has_daemon(const Directory& directory) {
  return std::ranges::any_of(directory.nodes(), [&](NodeId node) {
    const auto entry = directory.find(node);
    return entry && (connect_local(entry->address, entry->owner) || errno != ECONNREFUSED);
  });
}

// A service leaves its folder behind when it stops, and may be only restarting.
Refusal absence_of_nodes(const Directory& directory) {
  if (std::error_code ignored; directory.folder() == system_folder && exists(directory.folder(), ignored))
    return {true, "this machine's node is not running; see `systemctl status vpd`"};
  if (directory.is_part_of_farm())
    return {true, fmt::format("no node is running in {}, though the farm's other machines may be; start it "
                              "with `vp cluster up`",
                              directory.folder().native())};
  return {false, fmt::format("no cluster is running in {}; start one with `vp cluster up`, or set VP_CLUSTER",
                             own_cluster_folder().native())};
}

}  // namespace

class Dialer::Search {
 public:
  Search(Dialer& dialer, const DialOptions& options) : dialer_(dialer), options_(options) {}

  tl::expected<Dialed, Refusal> run() {
    const Instant began = now();
    const auto has_time = [&] {
      return now() < began + options_.timeout + round_trips_to_call * dialer_.round_trip_;
    };
    for (bool first = true; !found_ && (first || (has_time() && !must_yield())); first = false) {
      if (untried_.empty()) {
        // A node that is running may soon be ready, but if all have gone, waiting would not help.
        if (!first && ((calls_.empty() && !worth_retrying_) || is_refused())) break;
        if (!first && calls_.empty()) std::this_thread::sleep_for(head_start);
        worth_retrying_ = false;
        list_candidates();
      }
      if (unready_.size() >= most_hurried_refusals) slow_down();
      while (!untried_.empty() && !call_next()) {
      }
      if (!calls_.empty()) listen();
      if (!found_) dialer_.while_searching();
    }
    if (!options_.node) dialer_.has_searched_in_vain_ = !found_ && !has_time();
    if (found_) return std::move(*found_);
    if (is_refused()) return tl::unexpected(final_);
    if (!calls_.empty()) excuse_ = fmt::format("node {} is not answering", number_of(calls_.front().node));
    return tl::unexpected(Refusal{true, excuse_});
  }

  bool was_ticket_refused() const { return was_ticket_refused_; }

 private:
  // One node's refusal is not the cluster's: that node may have the wrong time, or be of another release.
  bool is_refused() const { return refusers_.size() > calls_.size() + unready_.size(); }

  // The next to be tried is last: nodes of this machine at random, then the others, then those to avoid.
  // A search may end before it reaches those, so after one that has failed no node of this machine is
  // avoided. It may be the only one that needs no valid ticket.
  void list_candidates() {
    if (options_.node) return untried_.push_back(*options_.node);
    std::vector<NodeId> local = dialer_.directory_.nodes();
    if (dialer_.passport_) {
      std::map<NodeId, std::string> addresses = dialer_.passport_->addresses;
      addresses.insert(dialer_.learned_.begin(), dialer_.learned_.end());
      for (const auto& [node, address] : addresses) {
        if (!std::ranges::binary_search(local, node)) untried_.push_back(node);
      }
    }
    std::minstd_rand random(static_cast<std::uint32_t>(now().time_since_epoch().count()));
    std::ranges::shuffle(untried_, random);
    std::ranges::shuffle(local, random);
    untried_.insert(untried_.end(), local.begin(), local.end());
    const auto favoured = untried_.end() - (dialer_.has_searched_in_vain_ ? std::ssize(local) : 0);
    std::stable_partition(untried_.begin(), favoured,
                          [&](NodeId node) { return std::ranges::count(options_.avoid, node); });
    std::stable_partition(favoured, untried_.end(),
                          [&](NodeId node) { return std::ranges::count(options_.avoid, node); });
  }

  // The rest of a large machine's nodes would now take too long, so the others have every second turn.
  void slow_down() {
    std::this_thread::sleep_for(head_start);
    std::ranges::reverse(untried_);
  }

  bool call_next() {
    const NodeId node = untried_.back();
    untried_.pop_back();
    if (std::ranges::count(calls_, node, &Dialed::node) != 0 || refusers_.contains(node)) return false;
    unready_.erase(node);
    const auto entry = dialer_.directory_.find(node);
    auto channel = entry ? call_locally(*entry) : call_remotely(node);
    if (channel == nullptr) {
      excuse_ = options_.node ? fmt::format("node {} is not running", number_of(node))
                              : fmt::format("no node of {} is running", dialer_.directory_.folder().native());
      return false;
    }
    ClientHello hello{.wants_passport = options_.wants_passport};
    if (!entry) hello.claims = dialer_.passport_->ticket.claims;
    const bool is_for_job = !entry && dialer_.needs_job_ticket();
    channel->send(encode(is_for_job ? Hello{.caller = dialer_.job_ticket_->claims} : Hello{.caller = hello}));
    calls_.push_back({node, std::move(channel)});
    return true;
  }

  std::unique_ptr<Channel> call_locally(const Directory::Entry& entry) {
    Fd socket = connect_local(entry.address, entry.owner);
    if (!socket && errno == EAGAIN) worth_retrying_ = true;
    if (!socket) return nullptr;
    return std::make_unique<Channel>(std::move(socket));
  }

  std::unique_ptr<Channel> call_remotely(NodeId node) const {
    const auto& passport = dialer_.passport_;
    const std::string known = dialer_.address_of(node);
    if (!passport || known.empty()) return nullptr;
    const auto address = Address::parse(known);
    Fd socket = address ? connect_tcp(*address) : Fd();
    if (!socket) return nullptr;
    const auto open_with = [&](const auto& ticket) {
      return std::make_unique<Channel>(std::move(socket),
                                       Tls::client(key_name_of(ticket.claims), ticket.key));
    };
    return dialer_.needs_job_ticket() ? open_with(*dialer_.job_ticket_) : open_with(passport->ticket);
  }

  bool must_yield() const {
    pollfd urgent{options_.yield_to, POLLIN};
    return ::poll(&urgent, 1, 0) > 0;
  }

  void listen() {
    std::vector<pollfd> waits;
    for (const Dialed& call : calls_)
      waits.push_back(
          {call.channel->fd(), static_cast<short>(POLLIN | (call.channel->wants_write() ? POLLOUT : 0))});
    waits.push_back({options_.yield_to, POLLIN});
    ::poll(waits.data(), waits.size(), head_start / 1ms);
    for (std::size_t i = 0; i < calls_.size() && !found_; ++i) {
      if (waits[i].revents != 0) hear(calls_[i]);
    }
    std::erase_if(calls_, [](const Dialed& call) { return call.channel == nullptr; });
  }

  // A node says nothing after its welcome until it is asked, so no frame can be lost here.
  void hear(Dialed& call) {
    if (const Duration measured = round_trip_of(call.channel->fd()); measured != Duration::zero())
      dialer_.round_trip_ = measured;
    std::optional<Reception> reception;
    call.channel->flush();
    const bool open =
        call.channel->receive([&](std::string_view frame) { reception = decode<Reception>(frame); });
    if (!reception && open) return;
    Dialed answered = std::move(call);
    if (!reception) {
      excuse_ = fmt::format("node {} is not running{}", number_of(answered.node),
                            answered.channel->tls() != nullptr ? ", or does not know this ticket" : "");
    } else if (auto* welcome = std::get_if<Welcome>(&*reception)) {
      if (welcome->passport) dialer_.take_passport(std::move(*welcome->passport));
      answered.muster = welcome->muster;
      if (welcome->node == answered.node) found_ = std::move(answered);
    } else if (const auto& refusal = std::get<Refusal>(*reception); refusal.retryable) {
      excuse_ = refusal.reason;
      worth_retrying_ = true;
      unready_.insert(answered.node);
    } else {
      final_ = refusal;
      refusers_.insert(answered.node);
      was_ticket_refused_ |= answered.channel->tls() != nullptr;
    }
  }

  Dialer& dialer_;
  const DialOptions& options_;
  std::vector<NodeId> untried_;
  std::vector<Dialed> calls_;
  std::optional<Dialed> found_;
  std::set<NodeId> refusers_, unready_;  // By their latest answers: for good, or for now.
  Refusal final_;
  std::string excuse_ = "no node is running";
  bool worth_retrying_ = false, was_ticket_refused_ = false;
};

Dialer::Dialer(Directory directory) : directory_(std::move(directory)) {}

void Dialer::take_passport(Passport from_node) {
  passport_ = std::move(from_node);
  is_passport_from_node_ = true;
}

std::string Dialer::address_of(NodeId node) const {
  if (learned_.contains(node)) return learned_.at(node);
  return passport_ && passport_->addresses.contains(node) ? passport_->addresses.at(node) : "";
}

bool Dialer::learn_address(NodeId node, const std::string& address) {
  if (address == address_of(node)) return false;
  learned_[node] = address;
  return true;
}

// Invariant: all our connections are to one cluster. It is the folder's, if that had a daemon when we began.
void Dialer::take_saved_passport(Passport saved) {
  // A job knows its farm's nodes by other addresses, so a ticket that it names itself cannot be compared.
  const bool is_jobs_own = farm_that_passed_on("VP_CLUSTER") && !farm_that_passed_on("VP_TICKET");
  if (!is_jobs_own && is_of_another_cluster(directory_, saved)) {
    keeps_to_folder_ = !passport_ && has_daemon(directory_);
    if (keeps_to_folder_) return;
    directory_.disregard();
  }
  passport_ = std::move(saved);
}

tl::expected<Dialed, Refusal> Dialer::connect(const DialOptions& options) {
  // The file is read again each time, since its ticket may have been replaced.
  auto saved = saved_passport();
  if (!saved && !passport_) return tl::unexpected(Refusal{false, saved.error()});
  if (saved && *saved && !is_passport_from_node_ && !keeps_to_folder_)
    take_saved_passport(std::move(**saved));
  if (!passport_ && !(options.node && directory_.find(*options.node))) {
    if (directory_.nodes().empty()) return tl::unexpected(absence_of_nodes(directory_));
    if (options.node) {  // It may be on another machine, to which a node of this one can introduce us.
      const DialOptions any{.timeout = options.timeout, .wants_passport = true};
      if (auto introduction = Search(*this, any).run(); !introduction) return introduction;
      if (!passport_) {
        return tl::unexpected(Refusal{
            false, fmt::format(
                       "node {} is not running on this machine, and from inside a job no other can be called",
                       number_of(*options.node))});
      }
    }
  }
  Search search(*this, options);
  auto dialed = search.run();
  if (dialed || !search.was_ticket_refused() || !job_ticket_ || needs_job_ticket()) return dialed;
  refused_key_ = passport_->ticket.key;
  return Search(*this, options).run();
}

}  // namespace vproc::net
