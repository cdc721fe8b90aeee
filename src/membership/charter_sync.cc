#include "membership/charter_sync.h"

#include "base/invariant.h"
#include "link/restores.h"
#include "membership/stored_charter.h"
#include "membership/view_fence.h"

namespace vproc::membership {
namespace {

constexpr std::size_t piece_size = 1050;  // Leaves room for the longest address.
// More views than a farm makes between a backup and its restore.
constexpr ViewNumber least_leap = 500'000;
// The square root of the largest cluster's size. An asker who is still asking after some referrals is
// answered.
constexpr std::size_t most_helpers = 64, most_referrals = 3;
constexpr Duration prompt_answer = 1s;
constexpr Duration retry_delay = 250ms;

}  // namespace

CharterSync::CharterSync(Context& context, std::function<void(const NodeSet& changed)> advanced,
                         std::function<void()> superseded)
    : context_(context),
      advanced_(std::move(advanced)),
      superseded_(std::move(superseded)),
      overdue_(context.timers, [this] { miss_store(); }),
      retry_(context.timers, [this] { read_store(); }) {}

// The record is large, and a thousand nodes may be asking, so look at its number first.
void CharterSync::read_store() {
  if (std::exchange(reading_, true)) return;
  overdue_.set(prompt_answer);
  if (context_.charter.number == 0) return read_record();
  const Store::Entry fence = view_fence(context_.charter.number);
  context_.store.read(fence.key, lifetime_.guard([this, fence](const Result<Store::Entries>& entries) {
    const bool unchanged = entries && entries->contains(fence.key) && entries->at(fence.key) == fence.value;
    if (!entries || unchanged) return end_reading(entries.has_value());
    if (is_stored_in_parts(context_.charter)) return read_changes();
    read_record();
  }));
}

void CharterSync::read_changes() {
  context_.store.read(changes_key, lifetime_.guard([this](const Result<Store::Entries>& entries) {
    if (!entries) return end_reading(false);
    std::optional<Charter> changes = changes_in(*entries, context_.charter);
    if (!changes) return read_record();
    end_reading(true);
    take_changes(std::move(*changes));
  }));
}

void CharterSync::read_record() {
  context_.store.read_page({record_key}, lifetime_.guard([this](const Result<Store::Page>& page) {
    end_reading(page.has_value());
    if (page) take_record(*page);
  }));
}

// A coordinator that the store fails loses its seat, and goes on trying so that it can have one again.
void CharterSync::end_reading(bool is_answered) {
  reading_ = false;
  overdue_.cancel();
  if (is_answered) {
    context_.lacks_store = false;
  } else {
    miss_store();
  }
  if (context_.lacks_store) retry_.set(retry_delay);
}

void CharterSync::miss_store() { context_.lacks_store |= context_.charter.is_coordinator(context_.here()); }

// A coordinator takes its place back through the store alone. Without this check, one that cannot understand
// the others would be counted in their majority.
bool CharterSync::may_use(const Charter& charter) {
  const MembershipOptions& options = context_.options;
  if (charter.number == 0 || charter.protocol == options.protocol || options.replace_coordinators)
    return true;
  const bool is_earlier = charter.protocol < options.protocol;
  if (is_earlier && earlier_farm_.has_stopped(charter)) return true;
  if (std::exchange(refused_protocol_, charter.protocol) != charter.protocol) {
    context_.log(
        "cannot join: the cluster speaks protocol {}, and this build speaks {}. Install the cluster's build "
        "here; or stop every node, install this build everywhere, and start {}",
        charter.protocol, options.protocol,
        is_earlier ? "them. They join within seconds" : "one with --replace-coordinators");
  }
  return false;
}

void CharterSync::take_record(const Store::Page& page) {
  std::optional<Charter> stored = charter_in(page.entries);
  if (!stored) return context_.log("the store's {} is damaged", record_key);
  if (!may_use(*stored)) return;
  const Charter& ours = context_.charter;
  if (ours.number != 0 && stored->number == 0)
    return context_.log("the store has lost this cluster's record: stop every daemon, then start them");
  if (ours.number != 0 && stored->cluster != ours.cluster) return superseded_();
  store_id_ = page.store_id;
  const bool is_restored = stored->store_id != 0 && stored->store_id != store_id_;
  if (is_restored || stored->number < ours.number) return begin_new_cluster(std::move(*stored));
  if (!std::exchange(loaded_, true) || stored->number > ours.number) adopt(std::move(*stored));
}

// A store that has gone back would let a restarted coordinator make other views under the numbers of those
// that were lost, and let a daemon from before write to it. Putting our charter back is no cure, since it may
// not be the last. So the store's own record gets a name and a number that no running daemon has, and every
// write is fenced by that number. It is random, since one backup may be restored twice. If it was only our
// read that was old, the fence refuses this.
void CharterSync::begin_new_cluster(Charter stored) {
  const ViewNumber found = stored.number;
  stored.cluster = context_.random();
  stored.store_id = store_id_;
  stored.number = std::max(found, context_.charter.number) + least_leap + context_.random() % least_leap;
  stored.set(restore_key, fmt::format("{} {}", stored.number, static_cast<std::uint32_t>(context_.random())));
  Store::Transaction swap{.expected = {view_fence(found)}, .writes = writes_of_whole(stored)};
  write(in_steps(std::move(swap)), [this, found, first = stored.number](Result<bool> made) {
    if (!made.value_or(false)) return;
    context_.log("the store has gone back to view {}, so a new cluster begins at {}", found, first);
    read_store();
  });
}

void CharterSync::write(std::vector<Store::Transaction> steps, std::function<void(Result<bool>)> done) {
  Store::Transaction first = std::move(steps.front());
  steps.erase(steps.begin());
  context_.store.commit(std::move(first), lifetime_.guard([this, rest = std::move(steps),
                                                           done = std::move(done)](Result<bool> made) {
    if (rest.empty() || !made.value_or(false)) return done(made);
    write(rest, done);
  }));
}

void CharterSync::commit(Charter next) {
  INVARIANT(!committing_ && next.number == context_.charter.number + 1, "view {} is out of turn",
            next.number);
  committing_ = true;
  if (next.store_id == 0) next.store_id = store_id_;
  // Another version must find our protocol in the only record that it may know of.
  const bool is_upgrade =
      std::exchange(next.protocol, context_.options.protocol) != context_.options.protocol;
  Store::Transaction swap{.expected = {view_fence(context_.charter.number)},
                          .writes = is_upgrade ? writes_of_whole(next) : writes_of_successor(next)};
  write(in_steps(std::move(swap)), [this, next = std::move(next)](Result<bool> made) {
    committing_ = false;
    if (next.number <= context_.charter.number) return;
    if (!made || !*made) {
      RARE("a view was not committed, or not known to be");
      return read_store();
    }
    const NodeSet changed = next.changed_since(context_.charter.number);
    context_.charter = next;
    announce();
    advanced_(changed);
  });
}

// The dead are told too: it is how a node that is only deaf, or leaving, learns soonest.
void CharterSync::announce() {
  const Charter& charter = context_.charter;
  const std::vector<Piece>& pieces = pieces_since(charter.number - 1);
  const Body news = pieces.size() == 1 ? Body(pieces.front()) : Notice{};
  for (const auto& [node, enrolment] : charter.nodes) {
    if (node != context_.here() && (enrolment.alive || enrolment.changed == charter.number)) {
      context_.send(node, news);
    }
  }
}

void CharterSync::adopt(Charter charter) {
  const NodeSet changed = charter.changed_since(context_.charter.number);
  context_.charter = std::move(charter);
  advanced_(changed);
}

void CharterSync::learn_of(ViewNumber number, const Peer& peer) {
  const ViewNumber ours = context_.charter.number;
  if (number <= ours || (fetched_from_ == ours && context_.now() < fetch_again_)) return;
  fetched_from_ = ours;
  fetch_again_ = context_.now() + context_.timing().heartbeat / 2;
  context_.send(peer, Fetch{});
}

// When a thousand nodes have joined, thousands ask for dozens of pieces each. Sending them all would keep a
// coordinator from its heartbeats, so the first to ask serve the rest.
void CharterSync::on(const Fetch&, ViewNumber base, const Peer& from) {
  if (base >= context_.charter.number) return;
  if (pieces_since(base).size() > 1 && serving_.referrals[from.node] < most_referrals) {
    if (serving_.helpers.size() == most_helpers) {
      RARE("a fetch is passed on");
      ++serving_.referrals[from.node];
      return context_.send(serving_.helpers[serving_.turn++ % most_helpers], Referral{from, base});
    }
    serving_.helpers.push_back(from);
    serving_.referrals[from.node] = most_referrals;
  }
  on(Referral{from, base});
}

void CharterSync::on(const Referral& referral) {
  if (referral.base >= context_.charter.number || !is_valid(referral.asker.node)) return;
  for (const Piece& piece : pieces_since(referral.base)) context_.send(referral.asker, piece);
}

void CharterSync::on(Piece piece, ViewNumber number, const Peer& from) {
  if (number <= context_.charter.number || piece.index >= piece.count) return;
  if (piece.base > context_.charter.number) return learn_of(number, from);
  if (piece.base != assembly_.base || number != assembly_.number) assembly_ = {piece.base, number, {}};
  assembly_.pieces[piece.index] = std::move(piece.bytes);
  if (assembly_.pieces.size() < piece.count) return;

  std::string bytes;
  for (const auto& [index, part] : std::exchange(assembly_.pieces, {})) bytes += part;
  std::optional<Charter> changes = decode<Charter>(bytes);
  if (changes && changes->number == number && context_.charter.can_take(*changes))
    take_changes(std::move(*changes));
}

void CharterSync::take_changes(Charter changes) {
  const NodeSet changed = changes.changed_since(context_.charter.number);
  context_.charter.take(std::move(changes));
  advanced_(changed);
}

const std::vector<Piece>& CharterSync::pieces_since(ViewNumber base) {
  constexpr std::size_t most_kept = 8;
  if (serving_.number != context_.charter.number) serving_ = {context_.charter.number};
  if (const auto kept = serving_.pieces.find(base); kept != serving_.pieces.end()) return kept->second;
  if (serving_.pieces.size() == most_kept) serving_.pieces.erase(serving_.pieces.begin());
  const std::string bytes = encode(context_.charter.changes_since(base));
  const auto count = static_cast<std::uint16_t>((bytes.size() + piece_size - 1) / piece_size);
  std::vector<Piece>& pieces = serving_.pieces[base];
  pieces.reserve(count);
  for (std::uint16_t index = 0; index < count; ++index) {
    pieces.push_back({base, index, count, bytes.substr(index * piece_size, piece_size)});
  }
  return pieces;
}

}  // namespace vproc::membership
