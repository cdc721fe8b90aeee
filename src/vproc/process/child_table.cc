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

ChildTable::~ChildTable() {
  with_news_.clear();
  entries_.clear_and_dispose(std::default_delete<Entry>());
}

ChildTable::Entry& ChildTable::add(const Entry& entry) {
  entries_.push_back(*new Entry(entry));
  if (entry.child.news) with_news_.push_back(entries_.back());
  return entries_.back();
}

void ChildTable::remove(Entry& entry) {
  set_news(entry, std::nullopt);
  if (!usage.empty()) usage.erase(entry.child.pid.number);
  entries_.erase_and_dispose(entries_.iterator_to(entry), std::default_delete<Entry>());
}

void ChildTable::set_news(Entry& entry, std::optional<Status> news) {
  Child& child = entry.child;
  if (child.news) with_news_.erase(with_news_.iterator_to(entry));
  child.news = news;
  if (!news) return;
  child.news_order = with_news_.empty() ? 0 : with_news_.back().child.news_order + 1;
  with_news_.push_back(entry);
}

void ChildTable::sort_news() {
  with_news_.sort([](const Entry& a, const Entry& b) { return a.child.news_order < b.child.news_order; });
}

Result<ChildTable::Entry*> ChildTable::select(const WaitFor& what, Entry* named) {
  if (what.kind == WaitFor::Kind::child) {
    if (named == nullptr || !fits(named->child, what)) return fail(Error::no_children);
    return has_news_for(named->child, what) ? named : nullptr;
  }
  for (Entry& entry : with_news_) {
    if (fits(entry.child, what) && has_news_for(entry.child, what)) return &entry;
  }
  if (std::ranges::none_of(entries_, [&](const Entry& entry) { return fits(entry.child, what); })) {
    return fail(Error::no_children);
  }
  return nullptr;
}

}  // namespace vproc
