#include "vproc/process/child_table.h"

#include <algorithm>

namespace vproc {
namespace {

bool fits(const Child& child, const WaitFor& what) {
  if (child.is_zombie() && !what.exited) return false;
  return what.kind != WaitFor::Kind::group || child.pgid.number == what.number;
}

bool has_news_for(const Child& child, const WaitFor& what) {
  if (!child.news) return false;
  if (child.news->kind == Status::Kind::stopped) return what.stopped;
  if (child.news->kind == Status::Kind::continued) return what.continued;
  return what.exited;
}

}  // namespace

ChildTable::Entry* ChildTable::find(std::uint32_t number) {
  const auto found = entries_.find(number);
  return found == entries_.end() ? nullptr : &found->second;
}

ChildTable::Entry& ChildTable::add(const Entry& entry) {
  if (entry.child.news) with_news_[entry.child.news_order] = entry.child.pid.number;
  return entries_.emplace_hint(entries_.end(), entry.child.pid.number, entry)->second;
}

void ChildTable::remove(Entry& entry) {
  const std::uint32_t number = entry.child.pid.number;
  set_news(entry, std::nullopt);
  usage.erase(number);
  entries_.erase(number);
}

void ChildTable::set_news(Entry& entry, std::optional<Status> news) {
  Child& child = entry.child;
  if (child.news) with_news_.erase(child.news_order);
  child.news = news;
  if (!news) return;
  child.news_order = with_news_.empty() ? 0 : with_news_.rbegin()->first + 1;
  with_news_.emplace_hint(with_news_.end(), child.news_order, child.pid.number);
}

Result<ChildTable::Entry*> ChildTable::select(const WaitFor& what) {
  if (what.kind == WaitFor::Kind::child) {
    Entry* entry = find(what.number);
    if (entry == nullptr || !fits(entry->child, what)) return fail(Error::no_children);
    return has_news_for(entry->child, what) ? entry : nullptr;
  }
  for (const auto& [order, number] : with_news_) {
    Entry* entry = find(number);
    if (entry != nullptr && fits(entry->child, what) && has_news_for(entry->child, what)) return entry;
  }
  if (std::ranges::none_of(entries_, [&](const auto& entry) { return fits(entry.second.child, what); })) {
    return fail(Error::no_children);
  }
  return nullptr;
}

}  // namespace vproc
