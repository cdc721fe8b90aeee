#include "membership/membership.h"

#include <fmt/format.h>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "link/fleet_settings.h"
#include "membership/coordinator.h"
#include "membership/invitations.h"
#include "membership/lease.h"
#include "membership/path_check.h"
#include "membership/pleas.h"

namespace vproc {

using namespace membership;

namespace {

constexpr std::string_view no_data_path = "no data path: check its MTU and its firewall";

std::string_view why_absent(const Enrolment& enrolment) {
  if (enrolment.cut_off) return no_data_path;
  switch (enrolment.fate) {
    case Enrolment::Fate::left: return "it left";
    case Enrolment::Fate::daemon_died: return "its daemon died";
    case Enrolment::Fate::silent: break;
  }
  return "no heartbeats";
}

}  // namespace

// Follows the charter: a node is a joiner until one admits it, then holds a Lease, and while it has a seat
// is a Coordinator too.
class Membership::Agent {
 public:
  Agent(MembershipOptions options, Timers& timers, Store& store, MembershipHooks hooks)
      : context(std::move(options), timers, store, std::move(hooks),
                [this](std::string_view datagram) { receive(datagram); }),
        wishes{.settings = SettingWishes(context),
               .edits = EditWishes(context),
               .draining = context.options.draining,
               .folders = context.options.folders},
        charter_sync_(
            context, [this](const NodeSet& changed) { follow_charter(changed); }, [this] { give_way(); }),
        path_check_(
            context, [this] { return lease ? lease->suspects() : NodeSet(); },
            [this] { follow_path_check(); }),
        invitations_(context),
        nonce_(context.random()),
        may_replace_coordinators_(context.options.replace_coordinators),
        join_timer_(timers, [this] { join(); }),
        lost_timer_(timers, [this] { look_for_coordinators(); }) {
    join_timer_.set(0s);
  }

  void receive(std::string_view bytes);
  void catch_up(ViewNumber view, NodeId peer);
  void leave(std::function<void()> done);
  void voice_wishes();
  bool doubts_its_path() const { return path_check_.is_under_way(); }
  bool is_cut_off() const {
    const auto self = context.charter.nodes.find(context.here());
    return self != context.charter.nodes.end() && self->second.cut_off;
  }

  Context context;
  Wishes wishes;
  std::optional<Lease> lease;
  std::optional<Coordinator> coordinator;

 private:
  void follow_charter(NodeSet changed);
  void report_view(const NodeSet& changed);
  void revise_will();
  void follow_path_check();
  void appeal();
  void end_incarnation();
  void give_way();
  bool lacks_proof() const { return is_cut_off() && !path_check_.has_proof(); }
  bool is_displaced() const;
  void join();
  void accept(const Invitation& invitation, NodeId from);
  Join application(std::size_t inviters) const;
  Member as_member() const;
  void admit_self();
  void look_for_coordinators();
  void expect_coordinators();

  CharterSync charter_sync_;
  PathCheck path_check_;
  Invitations invitations_;
  NodeSet members_;  // Of the last view that was reported.
  std::uint64_t nonce_;
  bool may_replace_coordinators_;
  bool is_unanswered_ = false;  // As a joiner, for some seconds.
  bool is_superseded_ = false;  // The store has a later cluster.
  bool ended_lossy_ = false;    // Its last incarnation did.
  ViewNumber complained_of_ = 0;
  ViewNumber will_made_in_ = 0;
  std::size_t looks_ = 0;  // For coordinators.
  std::function<void()> left_;
  Timer join_timer_;
  Timer lost_timer_;
};

void Membership::Agent::receive(std::string_view bytes) {
  std::optional<Datagram> datagram = decode<Datagram>(bytes);
  if (!datagram || !is_valid(datagram->from.node) || context.charter.number == 0) return;
  if (datagram->cluster != context.charter.cluster) return;
  const Peer& from = datagram->from;
  const ViewNumber view = datagram->view;
  const auto correct_sender = [&] {
    if (view < context.charter.number) context.send(from, Notice{});
  };
  std::visit(
      Overloaded{[&](const Join& join) {
                   if (coordinator) {
                     coordinator->on(join, view, from);
                   } else {
                     correct_sender();
                   }
                 },
                 [&](const Invitation& invitation) { accept(invitation, from.node); },
                 [&](const Heartbeat& heartbeat) {
                   if (!coordinator || !coordinator->on(heartbeat, view, from)) correct_sender();
                 },
                 [&](Acknowledgement& ack) {
                   if (!lease || ack.since != lease->since()) return;
                   if (ack.lease > 0s) expect_coordinators();
                   if (coordinator) coordinator->on(ack, from.node);
                   lease->on(std::move(ack), view, from.node);
                 },
                 [&](const Votes& votes) {
                   if (coordinator) coordinator->on(votes, view, from.node);
                 },
                 [](const Notice&) {}, [&](const Fetch& fetch) { charter_sync_.on(fetch, view, from); },
                 [&](Piece& piece) { charter_sync_.on(std::move(piece), view, from); },
                 [&](const Referral& referral) { charter_sync_.on(referral); },
                 [&](const Pulse& pulse) {
                   if (coordinator) coordinator->on(pulse, from.node);
                 },
                 [&](const Misgiving& misgiving) {
                   if (coordinator) coordinator->on(misgiving, from.node);
                 },
                 [&](const Obituary& obituary) {
                   if (coordinator) coordinator->on(obituary, from.node);
                 },
                 [&](const Complaint& complaint) { path_check_.on(complaint, from); },
                 [&](const Probe& probe) { path_check_.on(probe, from); },
                 [&](const ProbeAnswer& answer) { path_check_.on(answer, from.node); },
                 [&](const ProbeRequest& request) { path_check_.on(request, from); },
                 [&](const ProbeReport& report) { path_check_.on(report, from.node); }},
      datagram->body);
  if (!std::holds_alternative<Piece>(datagram->body)) charter_sync_.learn_of(view, from);
}

void Membership::Agent::catch_up(ViewNumber view, NodeId peer) {
  if (const Enrolment* known = context.charter.find_alive(peer))
    charter_sync_.learn_of(view, {peer, known->member.address});
}

void Membership::Agent::follow_charter(NodeSet changed) {
  const Charter& charter = context.charter;
  const Enrolment* self = charter.find_alive(context.here());
  if (lease && (self == nullptr || self->member.since != lease->since())) end_incarnation();
  if (!lease && (self == nullptr || self->nonce != nonce_ || wishes.leaving)) {
    // Apply at once if there is a seat to take. Other joiners keep their pace: there may be a thousand.
    if (!lost_timer_.is_set() || charter.is_coordinator(context.here())) join_timer_.set(0s);
    return;
  }

  if (!lease) {
    context.log("joined in view {}", self->member.since);
    changed = charter.changed_since(0);
    if (std::exchange(ended_lossy_, false))
      context.note_lossy();  // Until the coordinators have seen for themselves.
    join_timer_.cancel();
    may_replace_coordinators_ = is_unanswered_ = false;
    expect_coordinators();
    lease.emplace(context, self->member.since, wishes, [this] {
      path_check_.complain();
      appeal();
    });
    if (context.hooks.admitted) context.hooks.admitted({context.here(), self->member.since});
  }
  if (!charter.is_coordinator(context.here())) {
    coordinator.reset();
  } else {
    if (!coordinator) coordinator.emplace(context, charter_sync_);
    coordinator->on_new_charter();
  }
  lease->on_new_charter();
  revise_will();
  report_view(changed);
}

void Membership::Agent::report_view(const NodeSet& changed) {
  const Charter& charter = context.charter;
  ViewNews news = charter.news_of(changed);
  members_ = (members_ | changed) & ~news.gone;
  std::vector<int> seats(charter.coordinators.size());
  std::ranges::transform(charter.coordinators, seats.begin(), number_of);
  std::vector<int> dropped;
  for (const NodeId node : nodes_in(news.gone)) {
    const auto found = charter.nodes.find(node);
    if (found != charter.nodes.end() && found->second.changed == charter.number)
      dropped.push_back(number_of(node));
  }
  context.log("view {}: {} members, coordinators [{}], dropped [{}]", charter.number, members_.count(),
              fmt::join(seats, " "), fmt::join(dropped, " "));
  if (context.hooks.view_changed) context.hooks.view_changed(std::move(news));
}

void Membership::Agent::revise_will() {
  const Charter& charter = context.charter;
  const ViewNumber needed_since = std::max(charter.term, lease->since());
  if (std::exchange(will_made_in_, charter.number) >= needed_since || !context.hooks.will_changed) return;
  std::vector<std::string> addresses;
  addresses.reserve(charter.coordinators.size());
  for (const NodeId node : charter.coordinators) addresses.push_back(charter.nodes.at(node).member.address);
  context.hooks.will_changed(context.sealed(Obituary{lease->since()}), std::move(addresses));
}

void Membership::Agent::follow_path_check() {
  wishes.cut_off = path_check_.is_cut_off();
  voice_wishes();
}

// The path may heal before the verdict, or even before the view that records its loss, if the store is slow.
// That nobody complains any more is no proof, since nobody sends to a suspect.
void Membership::Agent::appeal() {
  const bool has_grounds = is_cut_off() && !path_check_.is_cut_off();
  if (has_grounds) path_check_.seek_proof();
  const bool is_mended = has_grounds && path_check_.has_proof();
  if (std::exchange(wishes.is_mended, is_mended) != is_mended) voice_wishes();
}

void Membership::Agent::end_incarnation() {
  context.log("{} by view {}", wishes.leaving ? "released" : "declared dead", context.charter.number);
  if (is_cut_off()) context.log("it has no data path, and will come back once full-size probes pass");
  ended_lossy_ = context.is_lossy();
  invitations_.start_again(context.served == lease->since() && !ended_lossy_);
  coordinator.reset();
  lease.reset();
  lost_timer_.cancel();
  nonce_ = context.random();
  if (context.hooks.expelled) context.hooks.expelled();
  if (left_) std::exchange(left_, nullptr)();
}

// The later cluster knows nothing of this daemon's processes, and may be running the same jobs.
void Membership::Agent::give_way() {
  if (std::exchange(is_superseded_, true)) return;
  context.log("the store has been restored or founded anew, and this daemon is from before that");
  if (lease) end_incarnation();
  join_timer_.set(0s);
}

bool Membership::Agent::is_displaced() const {
  if (is_superseded_) return true;
  const MembershipOptions& options = context.options;
  const auto record = context.charter.nodes.find(options.node);
  if (!options.claimed_in || record == context.charter.nodes.end()) return false;
  const Enrolment& latest = record->second;
  return latest.changed > *options.claimed_in && (latest.member.machine != options.machine ||
                                                  (latest.alive && latest.member.address != options.address));
}

void Membership::Agent::join() {
  if (wishes.leaving) return;
  if (is_displaced()) return context.hooks.displaced();
  const Duration interval = context.timing().heartbeat;
  join_timer_.set(context.jittered(interval * 9 / 10, interval / 5));
  if (!charter_sync_.is_loaded()) return charter_sync_.read_store();

  const Charter& charter = context.charter;
  const Enrolment* old = charter.find_alive(context.here());
  const bool is_taken = old != nullptr && old->member.address != context.options.address;
  if (is_taken && std::exchange(complained_of_, old->member.since) != old->member.since) {
    context.log("node {} is on record at {}: waiting for that daemon to stop", number_of(context.here()),
                old->member.address);
  }
  const Member* namesake = charter.namesake_of(as_member());
  if (namesake != nullptr && !is_taken && std::exchange(complained_of_, namesake->since) != namesake->since) {
    context.log("cannot join: the machine of node {}, at {}, is called '{}' too. Give each its own `machine`",
                number_of(namesake->node), namesake->address, namesake->machine);
  }
  const bool has_seat = charter.is_coordinator(context.here()) && !is_taken && namesake == nullptr;
  // The last seats may have gone to workstations, which were then switched off.
  const bool may_found_again =
      is_unanswered_ && !is_taken && context.options.takes_work && !charter.has_working_member();
  if (has_seat || charter.coordinators.empty() || may_replace_coordinators_ || may_found_again)
    return admit_self();
  if (!lost_timer_.is_set()) expect_coordinators();
  if (lacks_proof()) path_check_.seek_proof();
  for (const NodeId to : charter.coordinators) context.send(to, application(0));
}

void Membership::Agent::accept(const Invitation& invitation, NodeId from) {
  if (lease || wishes.leaving || invitation.nonce != nonce_ || is_displaced()) return;
  is_unanswered_ = false;
  expect_coordinators();
  if (lacks_proof()) return;
  const std::size_t before = invitations_.inviters().size();
  invitations_.on(invitation, from);
  const std::vector<NodeId> inviters = invitations_.inviters();
  for (const NodeId to : inviters) {
    if (to == from || inviters.size() > before) context.send(to, application(inviters.size()));
  }
}

Join Membership::Agent::application(std::size_t inviters) const {
  const Enrolment* old = context.charter.find_alive(context.here());
  return {context.options.machine,
          nonce_,
          context.options.lease,
          old != nullptr ? old->member.since : 0,
          wishes.draining,
          static_cast<std::uint8_t>(inviters),
          context.options.takes_work,
          context.options.capacity,
          context.options.is_beside_store,
          context.now().time_since_epoch(),
          wishes.folders};
}

Member Membership::Agent::as_member() const {
  const MembershipOptions& options = context.options;
  return {.node = options.node,
          .draining = wishes.draining,
          .takes_work = options.takes_work,
          .machine = options.machine,
          .address = options.address,
          .capacity = options.capacity};
}

// Founds the cluster, or takes back the seat of the coordinator that last ran at this address.
void Membership::Agent::admit_self() {
  if (charter_sync_.is_committing()) return;
  const MembershipOptions& options = context.options;
  Charter next = context.charter.successor();
  if (next.number == 1) next.cluster = context.random();
  next.admit(as_member(), nonce_, options.lease).is_beside_store = options.is_beside_store;
  next.heed(options.node, wishes.folders, /*is_joining=*/true);
  if (!next.is_coordinator(options.node)) next.appoint({options.node});
  next.choose_lease();
  charter_sync_.commit(std::move(next));
}

// Every coordinator that we know of may have been replaced and stopped. The nodes of a large farm take
// turns at the store, and ask any other node in between.
void Membership::Agent::look_for_coordinators() {
  RARE("a node turned to the store for its coordinators");
  if (!lease && !is_cut_off() && !std::exchange(is_unanswered_, true)) {
    for (const NodeId node : context.charter.coordinators) {
      context.log("cannot join: no answer from the coordinator, node {} at {}", number_of(node),
                  context.charter.nodes.at(node).member.address);
    }
  }
  const Charter& charter = context.charter;
  std::vector<NodeId> members;
  for (const auto& [node, enrolment] : charter.nodes) {
    if (enrolment.alive) members.push_back(node);
  }
  // All that were ever members may be waiting to join.
  const std::size_t turns = 1 + (lease ? members.size() : charter.nodes.size()) / most_callers_of_store;
  if (coordinator || members.empty() || (number_of(context.here()) + looks_++) % turns == 0) {
    charter_sync_.read_store();
  } else {
    catch_up(charter.number + 1, members[context.random() % members.size()]);
  }
  expect_coordinators();
}

void Membership::Agent::expect_coordinators() {
  lost_timer_.set(context.jittered(context.timing().suspicion, context.timing().verdict));
}

void Membership::Agent::voice_wishes() {
  if (lease) lease->beat();
}

void Membership::Agent::leave(std::function<void()> done) {
  wishes.leaving = true;
  if (!lease) return done();
  left_ = std::move(done);
  voice_wishes();
}

Membership::Membership(MembershipOptions options, Timers& timers, Store& store, MembershipHooks hooks)
    : agent_(std::make_unique<Agent>(std::move(options), timers, store, std::move(hooks))) {}

Membership::~Membership() = default;

void Membership::receive(std::string_view datagram) { agent_->receive(datagram); }

void Membership::catch_up(ViewNumber view, NodeId peer) { agent_->catch_up(view, peer); }

bool Membership::holds_lease() const { return agent_->context.now() < lease_end(); }

Instant Membership::lease_end() const { return agent_->lease ? agent_->lease->end() : Instant::min(); }

Instant Membership::next_heartbeat() const {
  return agent_->lease ? agent_->lease->next_beat() : Instant::max();
}

void Membership::set_draining(bool draining) {
  if (std::exchange(agent_->wishes.draining, draining) != draining) agent_->voice_wishes();
}

void Membership::prove_folders(FolderProof proof) {
  if (std::exchange(agent_->wishes.folders, proof) != proof) agent_->voice_wishes();
}

bool Membership::set_drain_reason(const std::string& reason) {
  if (std::exchange(agent_->wishes.drain_reason, reason) != reason) agent_->voice_wishes();
  const Enrolment* self = agent_->context.charter.find_alive(agent_->context.here());
  return self != nullptr && self->drain_reason == reason;
}

bool Membership::set_setting(std::string key, std::string value, ViewNumber seen) {
  SettingWishes& wishes = agent_->wishes.settings;
  const std::optional<SettingWish> before = wishes.next();
  const bool is_set = wishes.ask({std::move(key), std::move(value), seen});
  if (wishes.next() != before) agent_->voice_wishes();
  return is_set;
}

Result<ViewNumber> Membership::edit_record(const RecordEdit& edit, const std::string& machine) {
  EditWishes& wishes = agent_->wishes.edits;
  const std::optional<RecordEdit> before = wishes.next();
  const Result<ViewNumber> made_by = wishes.ask(edit, machine);
  if (wishes.next() != before) agent_->voice_wishes();
  return made_by;
}

void Membership::announce_standstill() {
  agent_->wishes.stands_still = true;
  agent_->voice_wishes();
  agent_->wishes.stands_still = false;
}

void Membership::note_settled(ViewNumber view) { agent_->context.settled = view; }

void Membership::note_ready(Incarnation self) { agent_->context.served = self.since; }

void Membership::leave(std::function<void()> done, bool comes_back) {
  agent_->wishes.comes_back = comes_back;
  agent_->leave(std::move(done));
}

std::string Membership::drain_reason() const {
  const Enrolment* self = agent_->context.charter.find_alive(agent_->context.here());
  return self != nullptr ? self->drain_reason : "";
}

const Member* Membership::on_record(NodeId node) const {
  const auto& nodes = agent_->context.charter.nodes;
  const auto found = nodes.find(node);
  return found != nodes.end() ? &found->second.member : nullptr;
}

bool Membership::is_cut_off() const { return agent_->is_cut_off(); }

bool Membership::doubts_its_path() const { return agent_->doubts_its_path(); }

NodeSet Membership::lossy() const {
  return agent_->coordinator ? agent_->coordinator->watch().lossy() : NodeSet();
}

const LoadHints& Membership::load_hints() const {
  static const LoadHints none;
  return agent_->lease ? agent_->lease->hints() : none;
}

std::vector<NodeRow> Membership::table() const {
  const Charter& charter = agent_->context.charter;
  const Watch* watch = agent_->coordinator ? &agent_->coordinator->watch() : nullptr;
  NodeSet suspects;
  if (agent_->lease) suspects = watch != nullptr ? watch->avoided() : agent_->lease->suspects();

  std::vector<NodeRow> rows;
  for (const auto& [node, enrolment] : charter.nodes) {
    const Member& member = enrolment.member;
    if (is_forgotten(member)) continue;
    NodeRow& row = rows.emplace_back(NodeRow{node, NodeState::down, charter.is_coordinator(node),
                                             member.machine, member.address, member.since});
    row.takes_work = member.takes_work;
    row.capacity = member.capacity;
    row.drain_reason = enrolment.drain_reason;
    row.why = why_absent(enrolment);
    if (charter.stands_aside(node) && (watch == nullptr || agent_->coordinator->hears_outsider(node))) {
      row.state = NodeState::suspect;
      row.since = 0;  // It has no incarnation, so nothing waits for it.
    }
    if (!enrolment.alive) continue;
    row.state = member.draining ? NodeState::draining : NodeState::up;
    if (suspects.test(number_of(node))) row.state = NodeState::suspect;
    if (row.state != NodeState::suspect) row.why.clear();
    if (watch == nullptr) continue;
    if (watch->lossy().test(number_of(node))) row.why = "it is losing packets";
    const std::optional<Heartbeat>& latest = watch->members().at(node).latest;
    if (!latest) continue;
    row.load = latest->load;
    if (row.state == NodeState::suspect && latest->cut_off) row.why = no_data_path;
  }
  return rows;
}

}  // namespace vproc
