#include "vproc/process/child_table.h"

#include <algorithm>
#include <utility>

namespace vproc {
namespace {

bool fits(const Child& child, const WaitFor& what) {
  if ((child.is_zombie() && !what.exited) || (child.is_clone() ? what.skips_clones : what.only_clones))
    return false;
  if (what.only_thread.value_or(child.thread) != child.thread ||
      std::ranges::binary_search(what.skipped_threads, child.thread))
    return false;
  return what.kind != WaitFor::Kind::group || child.pgid.number == what.number;
}

std::size_t kind_of(Status news) {
  return news.kind == Status::Kind::stopped ? 1 : news.kind == Status::Kind::continued ? 2 : 0;
}

bool has_news_for(const Child& child, const WaitFor& what) {
  return child.news && std::array{what.exited, what.stopped, what.continued}[kind_of(*child.news)];
}

}  // namespace

ChildTable::~ChildTable() {
  for (auto& list : with_news_) list.clear();
  entries_.clear_and_dispose(std::default_delete<Entry>());
}

ChildTable::Entry& ChildTable::add(const Entry& entry) {
  entries_.push_back(*new Entry(entry));
  if (entry.child.news) with_news_[kind_of(*entry.child.news)].push_back(entries_.back());
  if (entry.child.leads_to_need) ++leading_to_needs_;
  return entries_.back();
}

void ChildTable::note_need(Entry& entry) {
  if (!std::exchange(entry.child.leads_to_need, true)) ++leading_to_needs_;
}

void ChildTable::remove(Entry& entry) {
  set_news(entry, std::nullopt);
  if (entry.child.leads_to_need) --leading_to_needs_;
  if (!usage.empty()) usage.erase(entry.child.pid.number);
  entries_.erase_and_dispose(entries_.iterator_to(entry), std::default_delete<Entry>());
}

void ChildTable::set_news(Entry& entry, std::optional<Status> news) {
  Child& child = entry.child;
  if (child.news) with_news_[kind_of(*child.news)].erase(List<&Entry::with_news>::s_iterator_to(entry));
  child.news = news;
  if (!news) return;
  child.news_order = 0;
  for (const auto& list : with_news_) {
    if (!list.empty()) child.news_order = std::max(child.news_order, list.back().child.news_order + 1);
  }
  with_news_[kind_of(*news)].push_back(entry);
}

void ChildTable::sort_news() {
  for (auto& list : with_news_)
    list.sort([](const Entry& a, const Entry& b) { return a.child.news_order < b.child.news_order; });
}

Result<ChildTable::Entry*> ChildTable::select(const WaitFor& what, Entry* named) {
  if (what.kind == WaitFor::Kind::child) {
    if (named == nullptr || !fits(named->child, what)) return fail(Error::no_children);
    return has_news_for(named->child, what) ? named : nullptr;
  }
  const auto is_meant = [&](const Entry& entry) { return fits(entry.child, what); };
  Entry* oldest = nullptr;
  for (auto& list : with_news_) {
    if (list.empty() || !has_news_for(list.front().child, what)) continue;
    const auto first = std::ranges::find_if(list, is_meant);
    if (first != list.end() && (oldest == nullptr || first->child.news_order < oldest->child.news_order))
      oldest = &*first;
  }
  if (oldest == nullptr && std::ranges::none_of(entries_, is_meant)) return fail(Error::no_children);
  return oldest;
}

NodeSet ChildTable::nodes_of_living() const {
  NodeSet nodes;
  for (const Entry& entry : entries_) {
    const NodeId node = entry.child.where.likeliest();
    if (!entry.child.is_zombie() && is_valid(node)) nodes.set(number_of(node));
  }
  return nodes;
}

}  // namespace vproc
