// The store as a node's layers must see it: its answers come inside a turn, so never without a lease.
#pragma once

#include "base/lifetime.h"
#include "membership/store.h"
#include "node/node.h"

namespace vproc {

class TurnStore final : public Store {
 public:
  TurnStore(Store& store, Node& node) : store_(store), node_(node) {}

  void read_page(Range range, std::function<void(Result<Page>)> done) override {
    store_.read_page(std::move(range), in_turn(std::move(done)));
  }
  void commit(Transaction transaction, std::function<void(Result<bool>)> done) override {
    const auto timed = [this, began = node_.timers().now(), done = std::move(done)](Result<bool> outcome) {
      node_.post().recorder().span("commit to the store", began, node_.timers().now());
      done(outcome);
    };
    store_.commit(std::move(transaction), in_turn<Result<bool>>(timed));
  }

 private:
  template <class Answer>
  std::function<void(Answer)> in_turn(std::function<void(Answer)> done) {
    return lifetime_.guard([this, done = std::move(done)](Answer answer) {
      node_.submit([done, answer = std::move(answer)]() mutable { done(std::move(answer)); });
    });
  }

  Store& store_;
  Node& node_;
  Lifetime lifetime_;
};

}  // namespace vproc
