#include "jobs/ledger/orphan_archive.h"

#include <fmt/core.h>

#include "membership/view_fence.h"
#include "stored/earlier_layouts.h"
#include "stored/format.h"

namespace vproc {
namespace {

struct List {
  Incarnation node;
  std::set<JobId> all, with_work;
};

}  // namespace

namespace stored {

template <>
constexpr auto fields<List> =
    std::tuple{Field{1, &List::node}, Field{2, &List::all}, Field{3, &List::with_work}};

}  // namespace stored
}  // namespace vproc

namespace vproc::ledger {
namespace {

constexpr const char* folder = "orphans/";
// Together these bound what users can make the store hold.
constexpr Duration write_delay = 250ms;
constexpr std::size_t enough_bytes = 32 << 10;

std::string key_of(Incarnation node) {
  return fmt::format("{}{}.{}", folder, number_of(node.node), node.since);
}

}  // namespace

OrphanArchive::OrphanArchive(Context& context, std::function<void(const Lists&)> loaded)
    : context_(context),
      loaded_(std::move(loaded)),
      timer_(context.timers, [this] { stored_ ? write() : read(); }) {
  read();
}

void OrphanArchive::keep(const Lists& lists) {
  lists_ = &lists;
  note_change();
}

void OrphanArchive::note_change() {
  if (lists_ != nullptr) timer_.set_within(write_delay);
}

void OrphanArchive::read() {
  if (std::exchange(is_busy_, true)) return;
  context_.store.read(folder, lifetime_.guard([this](const Result<Store::Entries>& entries) {
    is_busy_ = false;
    if (!entries) return timer_.set(write_delay);
    stored_.emplace();
    for (const auto& [key, value] : *entries) {
      if (auto list = stored::read<List>(stored::upgrade_orphans(value))) {
        (*stored_)[list->node] = {std::move(list->all), std::move(list->with_work)};
      } else {
        context_.options.log(fmt::format("the store's {} is damaged", key));
      }
    }
    note_change();
    if (loaded_) std::exchange(loaded_, nullptr)(*stored_);
  }));
}

void OrphanArchive::write() {
  if (is_busy_) return;
  Store::Transaction transaction{.expected = {view_fence(context_.view())}};
  std::size_t bytes = 0;
  const auto has_room = [&] { return transaction.writes.size() < Store::max_writes && bytes < enough_bytes; };
  std::erase_if(*stored_, [&](const auto& entry) {
    if (lists_->contains(entry.first) || !has_room()) return false;
    transaction.writes.push_back({key_of(entry.first), std::nullopt});
    return true;
  });
  for (const auto& [node, jobs] : *lists_) {
    if (!has_room() || std::exchange((*stored_)[node], jobs) == jobs) continue;
    bytes +=
        transaction.writes
            .emplace_back(Store::Entry{key_of(node), stored::write(List{node, jobs.all, jobs.with_work})})
            .value->size();
  }
  if (transaction.writes.empty()) return;
  is_busy_ = true;
  context_.store.commit(std::move(transaction), lifetime_.guard([this](Result<bool> made) {
    is_busy_ = false;
    if (!made || !*made) stored_.reset();
    note_change();
  }));
}

}  // namespace vproc::ledger
