#include "files/shelf.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <boost/asio/post.hpp>

#include "files/shelvable_file.h"

namespace vproc::files {
namespace {

constexpr std::size_t files_per_process =
    4;  // Beyond UserLimits::files: a frame's three streams, and one more.
constexpr std::size_t most_shelved_at_once = 256;

// An agent has our limit, and needs descriptors for its programs too.
std::size_t half_of_our_descriptors() {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_max / 2 : SIZE_MAX;
}

}  // namespace

Shelf::Shelf(boost::asio::io_context& loop, agent::Deliver deliver, agent::Agents& agents,
             std::shared_ptr<AgentCalls> calls)
    : loop_(loop),
      deliver_(std::move(deliver)),
      agents_(agents),
      calls_(std::move(calls)),
      most_descriptors_(std::min(agents.limits().files, half_of_our_descriptors())) {
  agents.on_shortage(lifetime_.guard([this](JobId job, bool& may_end) { may_end = shelve_all_of(job); }));
}

void Shelf::open(const AgentCalls::Link& link, OpenRequest request,
                 FileCallback<std::shared_ptr<File>> done) {
  const Uid user = link->job().uid;
  const Account& account = accounts_[user];
  const std::size_t allowed = agents_.limits().files + files_per_process * hooks.processes_of(user);
  if (account.descriptors + account.unsent.size() + account.shelved >= allowed)
    return done(tl::unexpected(EMFILE));
  open_descriptor(link, std::move(request),
                  [this, link, done = std::move(done)](const OrErrno<std::shared_ptr<AgentFile>>& file) {
                    if (!file || !S_ISREG((*file)->type())) return done(file);
                    done(std::make_shared<ShelvableFile>(*this, link->job(), *file));
                  });
}

std::shared_ptr<File> Shelf::adopt(const AgentCalls::Link& link, AdoptedFile file) {
  auto held = std::make_shared<AgentFile>(calls_, link, file, "a file that it inherited",
                                          count(link->job().uid, &Account::descriptors));
  if (!S_ISREG(file.type)) return held;
  auto shelvable = std::make_shared<ShelvableFile>(*this, link->job(), std::move(held));
  shelvable->prepare_for_program();  // It has come from one.
  return shelvable;
}

std::shared_ptr<void> Shelf::count(Uid user, std::size_t Account::*counter) {
  Account& account = accounts_[user];
  ++(account.*counter);
  return {nullptr, lifetime_.guard([this, &account, counter](const void*) {
            --(account.*counter);
            if (!account.unsent.empty()) review_soon();
          })};
}

void Shelf::open_descriptor(const AgentCalls::Link& link, OpenRequest request,
                            FileCallback<std::shared_ptr<AgentFile>> done) {
  struct Counts {
    std::shared_ptr<void> descriptor, opening;
  };
  const auto counts = std::make_shared<Counts>();
  const auto on_opened = [this, link, path = request.open.path, counts,
                          done = std::move(done)](OrErrno<AdoptedFile> file) {
    if (!file) return done(tl::unexpected(file.error()));
    done(std::make_shared<AgentFile>(calls_, link, *file, path, counts->descriptor));
  };
  request.id = calls_->expect(link, request.open.path, decoding<AdoptedFile>(on_opened));
  const Uid user = link->job().uid;
  accounts_[user].unsent.emplace_back(
      [this, user, request = std::move(request), weak = std::weak_ptr(counts)] {
        const auto still_wanted = weak.lock();
        if (still_wanted == nullptr) return;
        *still_wanted = {count(user, &Account::descriptors), count(user, &Account::opening)};
        calls_->send(request);
      });
  review(accounts_[user]);
}

void Shelf::review_soon() {
  if (std::exchange(will_review_, true)) return;
  const auto review_all = lifetime_.guard([this] {
    will_review_ = false;
    for (auto& [user, account] : accounts_) review(account);
  });
  boost::asio::post(loop_, lifetime_.guard([this, review_all] { deliver_(review_all); }));
}

// If no descriptor can be freed, a request is sent all the same: it may be what their holders are waiting
// for.
void Shelf::review(Account& account) const {
  while (!account.unsent.empty()) {
    const bool is_hopeless = account.idle.empty() && account.opening == 0 && account.shelving == 0;
    if (account.descriptors >= most_descriptors_ && !is_hopeless) break;
    const auto send = std::move(account.unsent.front());
    account.unsent.pop_front();
    send();
  }
  while (!account.idle.empty() && account.shelving < std::min(account.unsent.size(), most_shelved_at_once))
    account.idle.front()->shelve();
}

bool Shelf::shelve_all_of(JobId job) {
  const auto files = open_by_job_.find(job);
  if (files == open_by_job_.end() || !std::ranges::all_of(files->second, &ShelvableFile::may_be_shelved))
    return false;
  for (ShelvableFile* file : files->second) file->shelve();
  return true;
}

}  // namespace vproc::files
