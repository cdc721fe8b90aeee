// The cluster's one durable, linearizable key-value store: etcd in a daemon, a map in the simulator.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace vproc {

// Every call is answered exactly once, within a few seconds, and never from inside the call. Callers may be
// destroyed first: they wrap their callbacks with a Lifetime.
class Store {
 public:
  using Entries = std::map<std::string, std::string>;
  struct Entry {
    std::string key;
    std::optional<std::string> value;  // Empty for a key that is absent.
  };
  struct Transaction {
    std::vector<Entry> expected;
    std::vector<Entry> writes;  // At most max_writes, with distinct keys.
  };
  static constexpr std::size_t max_writes = 100;
  static constexpr Error full = Error::limit_reached;  // From a commit. Reads go on.
  // Where a read goes on from.
  struct Bookmark {
    std::string after;         // A key.
    std::uint64_t moment = 0;  // As the store counts them.
  };
  struct Range {
    std::string prefix;
    std::size_t limit = 0;  // Of keys in a page. With 0 there is one page.
    std::optional<Bookmark> from;
  };
  struct Page {
    Entries entries;
    std::optional<Bookmark> next;  // Empty on the last.
    std::uint64_t store_id = 0;    // A restore from a backup gives the store another.
  };

  virtual ~Store() = default;
  // The keys that start with the prefix, in order. All pages are as of the moment of the first.
  virtual void read_page(Range range, std::function<void(Result<Page>)> done) = 0;
  void read(std::string prefix, std::function<void(Result<Entries>)> done) {
    read_page({std::move(prefix)}, [done = std::move(done)](Result<Page> page) {
      if (page) {
        done(std::move(page->entries));
      } else {
        done(fail(page.error()));
      }
    });
  }
  // Whether a key has this value, as surely as a commit would say. Unlike that, it works in a full store.
  virtual void confirm(Entry expected, std::function<void(Result<bool>)> done) {
    compare({expected.key}, expected, std::move(done));
  }
  // Makes all the writes if all that is expected holds, and says whether it did. After an error they may
  // have been made, or may still be made at any later time when the expectations hold.
  virtual void commit(Transaction transaction, std::function<void(Result<bool>)> done) = 0;
  // Whether the member on this machine, if there is one, leads. It is only a hint, and may go unanswered.
  virtual void ask_if_led_from_here(std::function<void(bool)> /*done*/) {}

 protected:
  void compare(Range range, const Entry& expected, std::function<void(Result<bool>)> done) {
    read_page(std::move(range), [expected, done = std::move(done)](const Result<Page>& page) {
      if (!page) return done(fail(page.error()));
      const auto found = page->entries.find(expected.key);
      done(found == page->entries.end() ? !expected.value : found->second == expected.value);
    });
  }
};

}  // namespace vproc
