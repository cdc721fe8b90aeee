#include "sim/cluster/memory_store.h"

#include "base/invariant.h"

namespace vproc::sim {
namespace {

constexpr Duration timeout = 2s;

}  // namespace

template <class T>
void MemoryStore::call(NodeId node, const Deliver& deliver, std::function<T()> work,
                       std::function<void(Result<T>)> done) {
  const auto waiting = std::make_shared<std::function<void(Result<T>)>>(std::move(done));
  const auto answer = [=](Result<T> result) {
    if (*waiting) deliver([done = std::exchange(*waiting, {}), result = std::move(result)] { done(result); });
  };
  agenda_.after(timeout, [=] { answer(fail(Error::outcome_unknown)); });
  if (network_.is_cut(node, address)) return;
  when_running([=, this] {
    const T result = work();
    if (!network_.is_cut(address, node)) when_running([=] { answer(result); });
  });
}

class MemoryStore::Client : public Store {
 public:
  Client(MemoryStore& store, NodeId node, Deliver deliver)
      : store_(store), node_(node), deliver_(std::move(deliver)) {}

  void read_page(Range range, std::function<void(Result<Page>)> done) override {
    store_.call<Page>(
        node_, deliver_, [&store = store_, range] { return store.read(range); }, std::move(done));
  }
  void commit(Transaction transaction, std::function<void(Result<bool>)> done) override {
    store_.call<bool>(
        node_, deliver_, [&store = store_, transaction] { return store.commit(transaction); },
        std::move(done));
  }
  // It is asked only by daemons that take themselves to be beside a member.
  void ask_if_led_from_here(std::function<void(bool)> done) override {
    const bool is_led = store_.is_led_from(node_);
    store_.when_running(
        [deliver = deliver_, is_led, done = std::move(done)] { deliver([=] { done(is_led); }); });
  }

 private:
  MemoryStore& store_;
  NodeId node_;
  Deliver deliver_;
};

std::unique_ptr<Store> MemoryStore::connect(NodeId node, Deliver deliver) {
  return std::make_unique<Client>(*this, node, std::move(deliver));
}

void MemoryStore::when_running(std::function<void()> action) {
  const Duration stall = std::max(stalled_until_ - agenda_.now(), Duration::zero());
  agenda_.after(stall + 200us + random_.any_scale(network_.weather().store_jitter, 6), std::move(action));
}

Store::Page MemoryStore::read(const Store::Range& range) {
  ++calls_;
  const std::uint64_t moment = range.from ? range.from->moment : moment_;
  const Store::Entries& entries = range.from ? past_.at(moment) : entries_;
  Store::Page page{.store_id = id_};
  auto entry = range.from ? entries.upper_bound(range.from->after) : entries.lower_bound(range.prefix);
  for (; entry != entries.end() && entry->first.starts_with(range.prefix); ++entry) {
    if (range.limit != 0 && page.entries.size() == range.limit) {
      page.next = {page.entries.rbegin()->first, moment};
      past_.try_emplace(moment, entries);
      break;
    }
    page.entries.insert(page.entries.end(), *entry);
  }
  keys_read_ += page.entries.size();
  return page;
}

bool MemoryStore::commit(const Store::Transaction& transaction) {
  ++calls_;
  INVARIANT(transaction.writes.size() <= Store::max_writes, "{} writes", transaction.writes.size());
  for (const auto& [key, value] : transaction.expected) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end() ? value.has_value() : value != entry->second) return false;
  }
  for (const auto& [key, value] : transaction.writes) {
    if (value) {
      entries_[key] = *value;
    } else {
      entries_.erase(key);
    }
  }
  ++moment_;
  return true;
}

}  // namespace vproc::sim
