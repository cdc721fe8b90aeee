// What another node needs to carry on with an open regular file, should its home die.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <fcntl.h>

#include <deque>
#include <functional>
#include <vector>

#include "base/timers.h"
#include "streams/home/account.h"

namespace vproc::streams {

using Answers = absl::btree_map<RequestName, Answer>;

struct FileRecord {
  FilePlace place;
  int error = ESTALE;    // Unless 0, why the file cannot be opened anew. EBUSY means that it is locked.
  bool is_lent = false;  // Real programs at the home may be using its descriptor, unseen.
  Answers answers;       // Of calls that `place` includes, until their nodes are known to have them.
  // The writes that may have been made since. The deputies hear of an append before it is begun.
  absl::btree_set<RequestName> begun;
  // Though it is lent, `place` includes every read after which a program has done anything that could be
  // seen.
  bool is_watched = false;
  // It was sent once and is not kept up to date, so any write may have been begun or made since.
  bool is_reserves = false;

  // Its offset does not matter, so an old record of it will do.
  bool is_plain_log() const {
    return error == 0 && (place.flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND);
  }
  bool may_append() const { return error != 0 || is_lent || (place.flags & O_APPEND) != 0; }

  // That node has the answers to all its calls before `oldest`.
  void forget_before(const RequestName& oldest) {
    answers.erase(answers.lower_bound({oldest.node, 0}), answers.lower_bound(oldest));
  }
};

// A home's account of the copies of one FileRecord.
struct RecordCopies {
  struct Deputy {
    Incarnation node;
    std::uint64_t acknowledged = 0;
    bool has_all_answers = false;
  };
  // Something that waits until the deputies know how the file stands.
  struct Waiter {
    std::optional<RequestName> call;  // Whose answer it is to give, if any.
    Token oldest = 0;
    Answer answer;
    std::function<void(Answer)> proceed;
    std::uint64_t version = 0;  // Of the first record that includes it.
  };

  std::vector<Deputy> deputies;
  absl::btree_set<Incarnation> reserves;
  bool may_lack_reserves = false;
  std::uint64_t version = 0;
  bool is_measuring = false, is_outdated = false;
  Instant fresh_until{};  // An append may be announced until then with the size that is in the record.
  std::vector<Waiter> unrecorded;
  std::deque<Waiter> unacknowledged;
};

}  // namespace vproc::streams
