#include "daemon/daemon.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "daemon/crash_report.h"
#include "daemon/need_program.h"
#include "daemon/revocations.h"
#include "daemon/service_manager.h"
#include "daemon/services.h"
#include "daemon/socket_line.h"
#include "daemon/spare_buffers.h"
#include "daemon/turn_record.h"
#include "link/gateways.h"
#include "membership/host_names.h"
#include "os/coverage.h"
#include "os/machine.h"
#include "room/matcher.h"
#include "spawner/farm_tmp.h"

namespace vproc {
namespace {

constexpr std::size_t most_clients = 8192;  // Leaves descriptors for peers and files.
constexpr std::size_t most_early_bytes = 1 << 20;
// Of reading sockets, or of one step of a turn. In a flood, or on a starved machine, any could outlast the
// lease.
constexpr Duration longest_spell = 50ms;
constexpr Duration longest_killing = 1s;
constexpr Duration longest_accounting = 4s;
// Nodes that were frozen together get their leases back within this. The first takes no client from the
// others meanwhile, since a client that changes its node must wait for the store.
constexpr Duration time_to_thaw = 300ms;
constexpr Duration time_to_leave = 60s;       // After the drain, with slack.
constexpr Duration time_to_see_folders = 2s;  // Until then, a node that has joined may make clients wait.
constexpr Duration pause_for_folders = 50ms;
constexpr Duration passport_period = 1h;
constexpr Duration passport_delay = 100ms;  // After a view that puts them out of date. More may follow.

std::uint64_t random_seed() {
  std::random_device random;
  return std::uint64_t{random()} << 32 | random();
}

bool is_probe(std::string_view packet) { return packet.starts_with(static_cast<char>(PacketKind::probe)); }

void provide_farm_tmp(Config& config) {
  auto made = spawner::mount_farm_tmp(config.places.scratch, config.mounts);
  if (made) config.farm_tmp = std::make_shared<const spawner::FarmTmp>(std::move(*made));
  if (made && !config.places.scratch.empty())
    spawner::keep_farm_tmp(config.farm_tmp, config.places.scratch,
                           [](const std::string& line) { spdlog::warn("{}", line); });
  if (!made) config.why_no_farm_tmp = made.error();
}

}  // namespace

struct Daemon::Resources {
  net::Credentials credentials;
  net::Listeners listeners;
  std::shared_ptr<net::Faults> faults;
  os::Lifeline lifeline;
};

net::Outcome<std::unique_ptr<Daemon>> Daemon::open(Config config, bool replace_coordinators) {
  auto credentials = net::Credentials::load(config.credentials);
  if (!credentials) return net::failure(credentials.error());
  auto listeners = net::Listeners::open(config.address);
  if (!listeners) return net::failure(listeners.error());
  config.farm = {credentials->fingerprint(), Uid{geteuid()}};
  listeners->for_jobs = net::listen_local(config.farm.address_of(config.node));
  if (!listeners->for_jobs)
    spdlog::warn("a vp inside a job cannot call this node, since another process listens in its name");
  net::Fd udp = net::bind_udp(config.address);
  if (!udp) return net::system_failure("cannot take heartbeats at " + config.address.text());
  auto faults = config.faults.empty() ? nullptr : net::Faults::map(config.faults);
  if (!faults) return net::failure(faults.error());
  auto lifeline = os::Lifeline::make();
  if (!lifeline) return net::system_failure("cannot make a pipe");

  config.name_of_cluster = credentials->name_of_cluster();
  config.history_key = credentials->lasting_name("the history's seal");
  Fencing::await_former_life(config);
  if (config.places.has_farms_tmp) provide_farm_tmp(config);
  config.capacity.host = os::host_identity();
  config.folder_of_need = provide_need(config.folder);
  std::ranges::move(own_programs(config.folder_of_need), std::back_inserter(config.places.uncompared));
  std::unique_ptr<Daemon> daemon(
      new Daemon(std::move(config), {*credentials, std::move(*listeners), *faults, std::move(*lifeline)}));
  return daemon->join(replace_coordinators, std::move(udp), *faults).map([&] { return std::move(daemon); });
}

Daemon::Daemon(Config config, Resources resources)
    : config_(std::move(config)),
      credentials_(resources.credentials),
      stop_signals_(loop_, SIGTERM, SIGINT),
      poller_(loop_, timers_),
      fault_injector_(timers_, std::move(resources.faults), config_.node),
      peers_(poller_, config_.node, credentials_, peer_hooks()),
      gate_(poller_, std::move(resources.listeners), config_.node, credentials_, gate_hooks()),
      watcher_(loop_, credentials_, std::move(resources.lifeline)),
      reloader_(loop_, config_, std::bind_front(&Daemon::reload, this)),
      stop_timer_(timers_, [this] { continue_stopping(); }) {
  timers_.set_now(net::now());
  if (config_.places.has_farms_tmp && !config_.farm_tmp)
    scratch_is_back_ = spawner::await_farm_tmp(config_.places.scratch, config_.mounts,
                                               folders_.listener_for_failed_mounts());
  if (config_.always_tls) return;
  auto mailboxes = net::Mailboxes::open(loop_, config_.node, credentials_);
  if (mailboxes) mailboxes_ = std::move(*mailboxes);
  if (mailboxes_)
    pacer_.emplace(mailboxes_->turnstile(), config_.node, os::usable_cores(), random_seed(),
                   std::bind_front(&net::Mailboxes::ring, mailboxes_.get()));
  if (!mailboxes) spdlog::warn("using sockets within this machine: {}", mailboxes.error());
}

Daemon::~Daemon() = default;

net::Outcome<> Daemon::join(bool replace_coordinators, net::Fd udp, std::shared_ptr<net::Faults> faults) {
  EtcdOptions etcd = config_.etcd;
  const std::string address = config_.address.text();
  etcd.own_member = find_etcd_member(etcd.endpoints, membership::host_names(config_.machine, address));
  const bool is_beside_store = etcd.own_member.has_value();
  MembershipThread::Means means{std::move(udp), credentials_, etcd, std::move(faults)};
  etcd.is_cut = [this] { return fault_injector_.is_cut_from(net::Faults::store); };
  etcd.log = [](std::string_view line) { spdlog::warn("{}", line); };
  etcd.deliver = [this](const std::function<void()>& answer) {
    timers_.set_now(net::now());
    answer();
  };
  auto store = open_etcd_store(loop_, std::move(etcd));
  if (!store) return net::failure(store.error());
  store_ = std::move(*store);
  const MembershipOptions options{.node = config_.node,
                                  .machine = config_.machine,
                                  .address = address,
                                  .seed = random_seed(),
                                  .replace_coordinators = replace_coordinators,
                                  .lease = config_.lease,
                                  .takes_work = config_.takes_work,
                                  .capacity = config_.capacity,
                                  .is_beside_store = is_beside_store,
                                  .protocol = net::wire_version,
                                  .draining = config_.is_drained,
                                  .folders = folders_.proof(),
                                  .claimed_in = config_.claimed_in};
  const net::Directory directory(config_.folder);
  // A former daemon at this address may have crashed under another number.
  for (const NodeId other : config_.claimed_in ? directory.nodes() : std::vector<NodeId>()) {
    if (const auto entry = directory.find(other); entry && entry->address == address)
      directory.withdraw(other);
  }
  if (const auto announced = directory.announce(config_.node, address); !announced)
    return net::failure(announced.error() + " (set 'folder' to one that this user can write)");
  // Last, since the node then begins to join.
  auto membership = MembershipThread::start(poller_, options, std::move(means), membership_hooks());
  if (!membership) return net::failure(membership.error());
  membership_ = std::move(*membership);
  return {};
}

net::PeerHooks Daemon::peer_hooks() {
  return {
      .route = std::bind_front(&Daemon::route_to, this),
      .packet = std::bind_front(&Daemon::receive, this),
      .lost =
          [this](NodeId node) {
            if (services_) services_->node().connection_lost(node);
          },
      .refused = [this](NodeId node,
                        auto why) { warn_rarely(fmt::format("cannot call node {}", number_of(node)), why); }};
}

std::optional<net::PeerRoute> Daemon::route_to(NodeId node) {
  const auto route_of = [&](const Member& member) {
    return net::PeerRoute{member.address, !config_.always_tls && member.machine == config_.machine,
                          joins_machines(node)};
  };
  const auto latest = members_.find(node);
  if (latest != members_.end() && services_->node().roster().is_alive({node, latest->second}))
    return route_of(*services_->node().roster().find(node));
  const std::optional<Member> member = membership_->on_record(node);
  return member ? std::optional(route_of(*member)) : std::nullopt;
}

// Whether our connection to `node` is the one that its machine and ours share. A job may run for hours, and
// its Ctrl-C should not begin with handshakes.
bool Daemon::joins_machines(NodeId node) const {
  if (!services_) return false;
  const Roster& roster = services_->node().roster();
  if (!roster.is_up(node) || Grid().is_used(roster)) return false;
  return !roster.machines().are_together(roster.here(), node) &&
         way_by_gateways(roster, node, {}).is_direct();
}

net::GateHooks Daemon::gate_hooks() {
  return {.node = std::bind_front(&net::Peers::adopt, &peers_),
          .client = std::bind_front(&Daemon::receive_client, this),
          .turned_away = [this](std::string_view why) { warn_rarely("turned a caller away", why); }};
}

MembershipThread::Hooks Daemon::membership_hooks() {
  MembershipThread::Hooks hooks;
  hooks.admitted = std::bind_front(&Daemon::begin_life, this);
  hooks.view_changed = std::bind_front(&Daemon::follow, this);
  hooks.expelled = [this] {
    fencing_.on_verdict();
    end_life();
  };
  hooks.displaced = [this] {
    if (phase_ != Phase::serving) return;
    spdlog::info("starting again, since this node's number or its cluster is no longer its own");
    wants_restart_ = true;
    stop();
  };
  hooks.lease_extended = [this](bool had_lapsed) {
    if (had_lapsed) thawed_at_ = timers_.now();
    const NodeSet late = membership_->load_hints().late.unpack();
    peers_.set_late(late);
    if (services_) services_->node().roster().set_late(late);
    fencing_.extend_lease(membership_->lease_end());
  };
  hooks.suspects_changed = [this](const NodeSet& suspects) {
    if (services_) services_->node().roster().set_suspects(suspects);
  };
  hooks.load = [this] { return heartbeat(); };
  hooks.will_changed = [this](std::string obituary, std::vector<std::string> addresses) {
    watcher_.leave({config_.node, std::move(obituary), std::move(addresses)});
  };
  hooks.data_path = data_path_hooks();
  return hooks;
}

DataPathHooks Daemon::data_path_hooks() {
  DataPathHooks hooks;
  hooks.send = [this](NodeId to, std::string_view probe) {
    fault_injector_.carry_data(to, wrap_path_probe(probe, peers_.full_packet(to)),
                               [this, to](std::string_view packet) { peers_.send(to, packet); });
  };
  hooks.is_blocked = [this](NodeId node) {
    return fault_injector_.is_broken(node) || peers_.is_blocked(node);
  };
  hooks.disconnect = [this](NodeId node) {
    peers_.disconnect_if([node](NodeId other) { return other == node; });
  };
  hooks.holds_nothing = [this] { return services_ && services_->holds_nothing(); };
  hooks.stalls = [this](Duration least) {
    auto stalls = services_ ? services_->node().links().stalls(net::now(), least) : std::vector<Stall>();
    // Shared memory is no path that could break, and a check would add to the load that made the peer slow.
    std::erase_if(stalls, [this](const Stall& stall) {
      return with_mailbox(stall.peer) && !fault_injector_.is_broken(stall.peer) &&
             !peers_.is_blocked(stall.peer);
    });
    return stalls;
  };
  return hooks;
}

void Daemon::run() {
  spdlog::info("vpd {}: node {} of machine {} listens at {}", net::release, number_of(config_.node),
               config_.machine, config_.address.text());
  report_broken_invariants_to([this, loop = std::this_thread::get_id()](const std::string& message) {
    Node* const node = std::this_thread::get_id() == loop && services_ ? &services_->node() : nullptr;
    for (const std::string& line : crash_report(message, node)) spdlog::critical("{}", line);
  });
  for (const AccessRules::Name& name : config_.access.unknown)
    spdlog::warn("the rules of access name '{}', which this machine does not know yet", name.text);
  await_signal();
  os::keep_saving_coverage(loop_);
  for (step(); phase_ != Phase::stopped; step()) wait();
  report_broken_invariants_to(nullptr);
  net::Directory(config_.folder).withdraw(config_.node);
  spdlog::info("stopped");
}

void Daemon::transmit(NodeId to, std::string_view packet) {
  const auto neighbour = with_mailbox(to);
  // Probes from all its callers would fill a slow node's mailbox, and each is repeated anyway.
  if (neighbour && is_probe(packet) && mailboxes_->is_behind(to)) return;
  if (!neighbour || !mailboxes_->send(*neighbour, packet)) peers_.send(to, packet);
}

std::optional<Incarnation> Daemon::with_mailbox(NodeId node) const {
  const Member* member = mailboxes_ && services_ ? services_->node().roster().find(node) : nullptr;
  if (member == nullptr || !mailboxes_->reaches({node, member->since})) return std::nullopt;
  return Incarnation{node, member->since};
}

void Daemon::receive(std::string_view packet) {
  // Probes are answered outside the node's turn, however much work is queued for it.
  if (const auto probe = unwrap_path_probe(packet)) return membership_->receive(*probe);
  if (services_) return services_->node().receive(packet);
  if (early_packets_.bytes() < most_early_bytes) early_packets_.push(no_node, packet);
}

void Daemon::take_news() {
  timers_.set_now(net::now());
  membership_->take_news();
  membership_->set_silent(turn_watch_.must_be_silent(timers_.now()) || fencing_.is_stuck());
  membership_->set_in_demand(services_ && services_->node().room().matcher().size() != 0);
}

// A turn is bounded, and the daemon's timers and sockets are served between any two.
void Daemon::step() {
  const auto is_due = [](std::optional<Instant> deadline) { return deadline && *deadline <= net::now(); };
  take_news();
  timers_.fire_due();
  if (mailboxes_) mailboxes_->receive([this](std::string_view packet) { receive(packet); });
  if (services_ && is_due(services_->node().next_deadline()) && may_take_turn()) {
    const Instant began = net::now();
    spell_began_ = began;
    turn_watch_.begin_turn(began);
    services_->node().turn(began);
    const Instant ended = net::now();
    turn_watch_.end_turn(ended);
    if (pacer_) pacer_->end_turn(ended);
    record_turn(services_->node().post().recorder(), began, ended);
    take_news();  // Or a client that has waited for a long turn would find no lease.
  }
  peers_.flush();  // First, since the network is slower, and the nodes that we wake compete with it.
  if (mailboxes_) mailboxes_->flush();
}

// Everybody waits for a coordinator, so that waits for nobody.
bool Daemon::may_take_turn() {
  return !pacer_ || is_coordinator_ ||
         pacer_->begin_turn(net::now(), nodes_of_machine(), services_->sessions().count() != 0);
}

// 0 until this node has a view.
std::size_t Daemon::nodes_of_machine() const {
  const Roster& roster = services_->node().roster();
  return roster.is_up(config_.node) ? roster.machines().nodes_beside(config_.node).size() : 0;
}

void Daemon::wait() {
  const Instant rest_ends = pacer_ ? pacer_->rests_until() : Instant();
  const Instant next_turn =
      (services_ ? services_->node().next_deadline() : std::nullopt).value_or(Instant::max());
  const Instant deadline =
      std::min(timers_.next_deadline().value_or(Instant::max()), std::max(next_turn, rest_ends));
  const Instant now = net::now();
  if (deadline <= now) {
    for (int handlers = 0; handlers < 16 && net::now() < now + longest_spell && loop_.poll_one() != 0;
         ++handlers)
      poller_.finish_round();
    return;
  }
  // An alarm that is too early stays: one idle wake-up costs less than moving it after every message.
  if (!alarm_at_ || deadline < *alarm_at_) {
    alarm_at_ = deadline;
    alarm_.expires_after(deadline - now);
    alarm_.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled) alarm_at_.reset();
    });
  }
  if (!mailboxes_ || now < rest_ends || mailboxes_->doze()) {
    loop_.run_one();
  } else {
    loop_.poll_one();
  }
  if (mailboxes_) mailboxes_->wake();
  if (const Instant woke = net::now(); pacer_ && woke > deadline)
    pacer_->note_lateness(woke, woke - deadline);
  poller_.finish_round();
}

bool Daemon::has_lease() const { return net::now() < membership_->lease_end(); }

Load Daemon::heartbeat() {
  if (SpareBuffers::for_new_here != nullptr) SpareBuffers::for_new_here->sweep();
  if (!folders_timer_.is_set()) folders_timer_.set(0s);
  late_names_.look_up(config_.access, timers_.now());
  if (!services_) return {};
  if (config_.leave_after_idle) idle_timer_.set(0s);
  const Kernel& kernel = services_->node().kernel();
  if (trimmer_.observe(kernel.resident_count(), Trimmer::pages_touched(), kernel.has_work()))
    services_->node().shrink_to_fit(Trimmer::trim);
  return services_->heartbeat(membership_->load_hints());
}

void Daemon::begin_life(Incarnation self) {
  if (phase_ >= Phase::killing) return;  // Our leave may have crossed this news.
  NodeDriver driver{.has_lease = [this] { return has_lease(); },
                    .transmit =
                        [this](NodeId to, std::string_view packet) {
                          fault_injector_.carry_data(
                              to, packet, [this, to](std::string_view bytes) { transmit(to, bytes); });
                        }};
  driver.spell_ends = [this] {
    const Instant now = net::now();
    turn_watch_.note_progress(now);
    membership_->note_progress();
    const bool is_over = now > spell_began_ + longest_spell;
    if (is_over) spell_began_ = now;
    return is_over;
  };
  driver.closing.set_draining = [this](bool draining) {
    config_.is_drained = draining;
    if (!draining) is_retiring_ = false;
    if (!draining) worked_at_ = timers_.now();
    membership_->set_draining(draining || phase_ != Phase::serving);
  };
  driver.closing.permit = std::bind_front(&DrainRights::permit, &drain_rights_);
  driver.closing.note_order = std::bind_front(&DrainRights::note_order, &drain_rights_);
  driver.share_memory = !config_.always_tls;
  driver.closing.set_drain_reason = std::bind_front(&MembershipThread::set_drain_reason, membership_.get());
  driver.lossy = [this] { return membership_->lossy(); };
  driver.on_record = [this](NodeId node) { return membership_->last_ended(node); };
  driver.links.reaches = [this](NodeId node) {
    return !fault_injector_.is_broken(node) && (with_mailbox(node) || peers_.reaches(node));
  };
  driver.links.is_blocked = [this](NodeId node) { return !with_mailbox(node) && peers_.is_blocked(node); };
  driver.links.is_connected = [this](NodeId node) { return with_mailbox(node) || peers_.is_connected(node); };
  driver.links.catch_up = std::bind_front(&MembershipThread::catch_up, membership_.get());
  services_ = std::make_unique<Services>(loop_, self, std::move(driver), *membership_, *store_, random_seed(),
                                         config_, folders_, watcher_.lifeline());
  admitted_at_ = worked_at_ = timers_.now();
  services_->farm().show_credentials([this] { return credentials_.checksum(); });
  services_->node().roster().on_change(
      [this](const ViewChange&) { membership_->note_nodes_of_machine(nodes_of_machine()); });
  services_->node().roster().on_change([this](const ViewChange&) {
    folders_.follow(services_->node().roster().view());
    folders_timer_.set(0s);
  });
  services_->node().barrier().on_settled([this] {
    const View& view = services_->node().roster().view();
    membership_->note_settled(view.number);
    if (std::ranges::count(view.coordinators, config_.node) != 0)
      spdlog::info("view {} has settled", view.number);
  });
  add_listener(services_->node().kernel().hooks().ready, [this, self] { membership_->note_ready(self); });
  turn_watch_.watch(services_->node(), net::now);
  fencing_.begin_life(*services_, membership_->lease_end());
  if (mailboxes_) mailboxes_->serve(self.since);
  std::exchange(early_packets_, {}).drain([this](NodeId, std::string_view packet) {
    services_->node().receive(packet);
    return true;
  });
}

void Daemon::follow(ViewNews news) {
  if (!services_) return;  // We are about to leave.
  const bool is_first_view = members_.empty();
  NodeSet gone;
  for (const NodeId node : nodes_in(news.gone)) gone[number_of(node)] = members_.erase(node) != 0;
  bool has_newcomers = false;
  for (const Member& member : news.view.members) {
    const ViewNumber before = std::exchange(members_[member.node], member.since);
    has_newcomers |= before != member.since;
    gone[number_of(member.node)] = before != member.since && before != 0;
  }
  is_coordinator_ = std::ranges::count(news.view.coordinators, config_.node) != 0;
  if (pacer_) {
    if (!is_first_view) pacer_->note_view(net::now(), news.gone.count() + news.view.members.size());
    favour_.set(is_coordinator_ && pacer_->favours_coordinators(nodes_of_machine()));
  }
  if (gone.any()) peers_.disconnect_if([&](NodeId node) { return gone.test(number_of(node)); });
  const std::string revoked_before = std::exchange(revocations_, revocations_in(news.view));
  if (revocations_ != revoked_before || has_newcomers) passport_timer_.set_within(passport_delay);
  services_->node().follow(std::move(news));
}

void Daemon::end_life() {
  services_.reset();
  favour_.set(false);
  members_.clear();
  peers_.disconnect_if([](NodeId) { return true; });
}

void Daemon::receive_client(std::shared_ptr<net::Connection> connection, const net::ProvenClient& client) {
  const auto refuse = [&](std::string_view why) {
    connection->send(
        encode(net::Reception(net::Refusal{true, fmt::format("node {} {}", number_of(config_.node), why)})));
  };
  if (phase_ != Phase::serving) return refuse("is stopping");
  if (membership_->is_cut_off()) return refuse("has no data path to the other nodes; see its log");
  if (!services_ || !services_->is_ready() || is_about_to_work())
    return refuse("has not joined the cluster yet");
  if (!has_lease() || net::now() < thawed_at_ + time_to_thaw)
    return refuse("is out of touch with the cluster");
  // Whoever asks for a ticket after a reload must not get one of the old secret.
  if (client.wants_passport && reloader_.is_under_way()) return refuse("is reloading its credentials");
  if (services_->sessions().count() >= most_clients) return refuse("has too many clients");

  const View& view = services_->node().roster().view();
  const net::Identity identity =
      client.is_local() ? config_.access.identity_of_local(client.identity) : client.identity;
  if (services_->sessions().is_swamped_by(identity.uid)) return refuse("has too many connections of yours");
  Restrictions restrictions{.ban = [this, identity] { return config_.access.ban_on(identity); },
                            .is_operator = [this, identity] { return config_.access.is_operator(identity); }};
  if (client.ticket) {
    restrictions.lapse = [this, &view, ticket = *client.ticket] {
      return lapse_of(ticket, credentials_, view);
    };
    if (const auto lapse = restrictions.lapse())
      return connection->send(encode(net::Reception(net::Refusal{false, *lapse})));
  }
  if (client.job_ticket) {
    // Such a ticket cannot be revoked, so those who hold one must leave the user most of the connections.
    const auto is_alike = [&](const auto& session) {
      return session->restrictions.resumable && session->caller().uid == identity.uid;
    };
    const std::size_t alike = std::ranges::count_if(services_->sessions().all(), is_alike);
    if (alike >= config_.user_limits.connections / 4)
      return refuse("has too many connections of yours whose tickets have lapsed");
    restrictions.lapse = [] {
      return "the ticket has expired or been revoked; run `vp cluster ticket` on a machine of the cluster";
    };
    restrictions.resumable = {client.job_ticket->job, client.job_ticket->client};
  }

  const std::size_t serving = std::ranges::count_if(view.members, &Member::is_open);
  const std::size_t workers = std::ranges::count_if(view.members, &Member::is_meant_to_work);
  net::Welcome welcome{config_.node, {serving, view.coordinators.size(), workers}};
  if (timers_.now() >= looks_count_until_) {
    looks_at_callers_.clear();
    looks_count_until_ = timers_.now() + 1s;
  }
  // This is decided now even if no passport is needed yet, since the caller's PID may later be another's.
  const auto is_attended = [this](pid_t keeper) { return services_->keepers().jobs().contains(keeper); };
  const InJob in_job = client.is_local() ? find_if_in_job(connection->channel().fd(),
                                                          looks_at_callers_[client.identity.uid], is_attended)
                                         : InJob::no;
  const bool may_have_passport = client.is_local() && client.could_read_passport && in_job == InJob::no;
  if (may_have_passport && (client.wants_passport || has_other_machines())) {
    welcome.passport = passport_for(identity);
    passport_timer_.set_within(passport_period);
  }
  const bool has_passport = welcome.passport.has_value();
  connection->send(encode(net::Reception(std::move(welcome))));
  Session& session =
      open_session(services_->sessions(), std::move(connection), identity, std::move(restrictions));
  session.in_job = in_job;
  if (client.ticket) session.ticket_stamp = client.ticket->stamp;
  session.may_have_passport = may_have_passport;
  session.has_passport = has_passport;
  if (!client.ticket && !may_have_passport)
    return;  // A job's ticket must not outlast a change of the secret.
  session.job_ticket = [this, identity](JobId job, std::uint64_t token) {
    return client::answer_frame(client::job_ticket_call, client::AnswerFrame::Kind::item,
                                credentials_.issue_for_job(identity, job, token));
  };
}

bool Daemon::has_other_machines() const {
  const auto is_remote = [this](const Member& member) { return member.machine != config_.machine; };
  const Roster& roster = services_->node().roster();
  return roster.machines().count() > 1 && std::ranges::any_of(roster.view().members, is_remote);
}

net::Passport Daemon::passport_for(net::Identity identity) const {
  const View& view = services_->node().roster().view();
  const std::uint32_t stamp = latest_revocation(view, identity.uid).stamp;
  net::Passport passport{credentials_.issue(std::move(identity), stamp)};
  for (const Member& member : view.members) passport.addresses[member.node] = member.address;
  return passport;
}

// A client needs its ticket when this node has died, which may be after it has expired or been revoked, the
// secret has changed, or other nodes have joined.
void Daemon::renew_passports() {
  if (!services_ || services_->sessions().all().empty()) return;
  services_->node().submit([this] {
    const bool is_needed = has_other_machines();
    for (const auto& session : services_->sessions().all()) {
      session->has_passport |= session->may_have_passport && is_needed;
      if (!session->has_passport) continue;
      const Caller& caller = session->caller();
      session->announce(client::answer_frame(client::passport_call, client::AnswerFrame::Kind::item,
                                             passport_for({caller.uid, caller.gid, caller.groups})));
      passport_timer_.set_within(passport_period);
    }
  });
}

void Daemon::reload(net::Outcome<Reloaded> reloaded) {
  if (!reloaded) return spdlog::error("reloaded nothing: {}", reloaded.error());
  if (reloaded->credentials.fingerprint() != credentials_.fingerprint())
    return spdlog::error("reloaded nothing: those are another cluster's credentials; use `vp cluster rekey`");
  timers_.set_now(net::now());
  config_.access = std::move(reloaded->access);
  credentials_ = std::move(reloaded->credentials);
  membership_->rekey(credentials_, reloaded->etcd_keys);
  peers_.rekey(credentials_);
  store_->use_keys(std::move(reloaded->etcd_keys));
  renew_passports();
  spdlog::info("reloaded the credentials and the rules of access");
}

void Daemon::await_signal() {
  stop_signals_.async_wait([this](boost::system::error_code cancelled, int) {
    if (cancelled) return;
    await_signal();
    timers_.set_now(net::now());
    wants_restart_ = false;
    stop();
  });
}

bool Daemon::is_about_to_work() const {
  if (!config_.takes_work || timers_.now() >= admitted_at_ + time_to_see_folders) return false;
  const bool works = services_->node().roster().find(config_.node)->takes_work;
  return folders_.is_looking() || works != (folders_.proof() != FolderProof::none);
}

void Daemon::review_folders() {
  folders_.review();
  if (folders_.is_looking()) folders_timer_.set(pause_for_folders);
  if (std::exchange(told_proof_, folders_.proof()) != folders_.proof())
    membership_->prove_folders(told_proof_);
  if (std::exchange(logged_remark_, folders_.remark()) != folders_.remark())
    spdlog::warn("{}", logged_remark_.empty() ? "it has the farm's shared folders now" : logged_remark_);
  if (services_) services_->follow_folders();

  // Agents copy the farm's /tmp from a namespace that the spawner is given as it starts.
  const bool can_mount_tmp =
      scratch_is_back_.valid() && scratch_is_back_.wait_for(0s) == std::future_status::ready;
  if (phase_ != Phase::serving) return;
  if (!tmp_awaited_since_ && folders_.has_outdated_tmp()) tmp_awaited_since_ = timers_.now();
  if (!can_mount_tmp && !(tmp_awaited_since_ && has_drained_for_tmp())) return;
  spdlog::info("starting again, since the farm's /tmp can now be mounted");
  wants_restart_ = true;
  stop();
}

// All nodes learn of a new `scratch` at once, so none has anywhere to send its processes until another has
// started again. Needs that run are awaited. Scripts are not for ever, since every node may have one.
bool Daemon::has_drained_for_tmp() {
  constexpr Duration patience_with_scripts = 1h;
  if (!services_) return true;
  Node& node = services_->node();
  if (node.kernel().resident_count() == 0) return true;
  membership_->set_draining(true);
  if (!node.room().holds().all().empty()) {
    tmp_awaited_since_ = timers_.now();
    return false;
  }
  return std::ranges::count_if(node.roster().view().members, &Member::is_meant_to_work) <= 1 ||
         timers_.now() - *tmp_awaited_since_ >= patience_with_scripts;
}

// A need may be granted here just as the drain begins. So that has no deadline, and the stop follows it.
void Daemon::leave_if_idle() {
  if (!services_ || phase_ != Phase::serving) return;
  Node& node = services_->node();
  const std::uint64_t arrivals = services_->farm().events().arrivals();
  const bool has_work = node.kernel().resident_count() != 0 || !node.room().holds().all().empty();
  if (std::exchange(arrivals_, arrivals) != arrivals || has_work || !services_->is_ready())
    worked_at_ = timers_.now();
  if (!is_retiring_ && timers_.now() - worked_at_ >= *config_.leave_after_idle) {
    spdlog::info("leaving, since it has had no work for {} s", *config_.leave_after_idle / 1s);
    is_retiring_ = true;
    membership_->set_draining(true);
  }
  if (is_retiring_ && !has_work && services_->is_dispensable()) stop();
}

void Daemon::stop() {
  drain_ends_ = timers_.now();
  if (phase_ == Phase::serving) {
    spdlog::info("draining before we stop; a second signal stops us at once");
    phase_ = Phase::draining;
    drain_ends_ += config_.stop_timeout;
    if (!wants_restart_) ask_for_time_to_stop(config_.stop_timeout + time_to_leave);
    membership_->set_draining(true);
    if (services_) {
      Node& node = services_->node();
      node.submit([this, &node] {
        node.balance().deadline().set_for_stop(std::max(drain_ends_ - net::now(), Duration()));
        services_->keepers().set_all_aside();
      });
    }
  }
  continue_stopping();
}

void Daemon::continue_stopping() {
  if (phase_ == Phase::killing) return leave_when_programs_have_ended();
  if (phase_ != Phase::draining) {
    phase_ = Phase::stopped;
    return;
  }
  const auto is_heir = [&](const Member& member) { return member.node != config_.node && member.is_open(); };
  const bool has_heir = services_ && std::ranges::any_of(services_->node().roster().view().members, is_heir);
  if (services_ && !has_heir) services_->node().submit([this] { services_->hasten_accounts(); });
  if (services_ && timers_.now() < drain_ends_ &&
      !(has_heir ? services_->is_dispensable() : services_->is_flushed()))
    return stop_timer_.set(50ms);
  // With the whole farm stopping, nobody else would record the last jobs. A file server may never answer.
  if (!accounts_end_) accounts_end_ = timers_.now() + longest_accounting;
  if (services_ && !has_heir && timers_.now() < std::min(drain_ends_, *accounts_end_) &&
      services_->owes_accounts())
    return stop_timer_.set(50ms);
  phase_ = Phase::killing;
  drain_ends_ = timers_.now() + longest_killing + fencing_.time_to_flush();
  leave_when_programs_have_ended();
}

// Our leave is a verdict with no wait, so no program may run after it. One whose exit hangs has had SIGKILL.
void Daemon::leave_when_programs_have_ended() {
  end_life();
  fencing_.on_stop();
  if (os::Lifeline::has_holder(watcher_.lifeline()) && timers_.now() < drain_ends_)
    return stop_timer_.set(5ms);
  phase_ = Phase::leaving;
  stop_timer_.set(2s);  // With nobody to take our leave, we are found dead like any other.
  membership_->leave([this] { phase_ = Phase::stopped; }, wants_restart_);
}

// Anyone on the network can cause these, and must not be able to fill the disk.
void Daemon::warn_rarely(std::string_view what, std::string_view why) {
  if (timers_.now() < next_warning_) return;
  next_warning_ = timers_.now() + 1s;
  spdlog::warn("{}: {}", what, why);
}

}  // namespace vproc
