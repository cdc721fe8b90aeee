// Keeps this node's charter up to date: from the store, from its own commits, and from other nodes.
#pragma once

#include "base/lifetime.h"
#include "membership/context.h"
#include "membership/earlier_farm.h"

namespace vproc::membership {

class CharterSync {
 public:
  // `advanced` is called after each change of the charter, and never from inside a public call but `on`.
  // `superseded` is called when the store is found to have a later cluster, which this daemon cannot join.
  CharterSync(Context& context, std::function<void(const NodeSet& changed)> advanced,
              std::function<void()> superseded);

  // False until the store has been read once.
  bool is_loaded() const { return loaded_; }
  bool is_committing() const { return committing_; }
  void read_store();
  // Commits the charter's successor, if it still is that, and tells every node. One at a time.
  void commit(Charter next);

  // A peer has shown that it has view `number`.
  void learn_of(ViewNumber number, const Peer& peer);
  void on(const Fetch&, ViewNumber base, const Peer& from);
  void on(const Referral& referral);
  void on(Piece piece, ViewNumber number, const Peer& from);

 private:
  struct Assembly {
    ViewNumber base = 0;
    ViewNumber number = 0;
    std::map<std::uint16_t, std::string> pieces;
  };

  // What we have for those who fetch one view.
  struct Serving {
    ViewNumber number = 0;
    std::map<ViewNumber, std::vector<Piece>> pieces;  // By base.
    std::vector<Peer> helpers;
    std::size_t turn = 0;
    std::map<NodeId, std::size_t> referrals;  // By asker.
  };

  void read_changes();
  void read_record();
  void end_reading(bool is_answered);
  void miss_store();
  bool may_use(const Charter& charter);
  void take_record(const Store::Page& page);
  void begin_new_cluster(Charter stored);
  void write(std::vector<Store::Transaction> steps, std::function<void(Result<bool>)> done);
  void announce();
  void adopt(Charter charter);
  void take_changes(Charter changes);
  const std::vector<Piece>& pieces_since(ViewNumber base);

  Context& context_;
  std::function<void(const NodeSet& changed)> advanced_;
  std::function<void()> superseded_;
  std::uint64_t store_id_ = 0;  // As the store last gave it.
  bool loaded_ = false;
  bool reading_ = false;
  bool committing_ = false;
  std::optional<std::uint32_t> refused_protocol_;  // Logged once.
  EarlierFarm earlier_farm_{context_};
  Assembly assembly_;
  Serving serving_;
  ViewNumber fetched_from_ = 0;  // Our view when we last fetched,
  Instant fetch_again_{};        // and when to give up on that.
  Timer overdue_;
  Timer retry_;
  Lifetime lifetime_;
};

}  // namespace vproc::membership
