#include "daemon/farm_service.h"

#include <fmt/core.h>

#include "daemon/folder_watch.h"
#include "daemon/revocations.h"
#include "link/fleet_settings.h"

namespace vproc {
namespace {

using client::AdjustBalance;
using client::AdjustCount;
using client::AdjustShare;
using client::DrainNode;
using client::ReadRecorders;
using client::RevokeTickets;
using client::TakeCensus;
using client::WatchEvents;

constexpr std::size_t most_watchers_per_user = 16, most_censuses_per_user = 64;
constexpr Duration turn_patience = 500ms;  // For a caller that has stopped asking.
constexpr Duration ticket_check_period = 250ms;
constexpr std::size_t most_unread_events = 1 << 20;  // Bytes.
constexpr std::size_t room_for_counts = 440;         // Bytes of the 500 that the settings may have.
constexpr const char* operators_only =
    "only root, the user who runs the cluster, or a member of its operator_groups may do that";

bool would_fit(Counts totals, const std::string& label, std::uint32_t wanted) {
  totals[label] = wanted;
  std::size_t size = 0;
  for (const auto& [name, total] : totals)
    size += fmt::format("{}{}={} ", room::count_prefix, name, total).size();
  return size <= room_for_counts;
}

std::string why_drain_failed(Error error, bool draining) {
  if (error == Error::not_permitted)
    return fmt::format("{}. So may the node's `owner`, who cannot undo an operator's drain", operators_only);
  if (error == Error::no_such_node) return "it is not up; see 'vp nodes'";
  if (error != Error::refused) return "it does not answer, or has restarted";
  return draining ? "a later 'vp undrain' has opened it again" : "a later 'vp drain' has closed it again";
}

std::string why_edit_failed(Error error) {
  if (error == Error::refused) return "it is not down; stop its daemon first";
  if (error == Error::limit_reached) return fmt::format("a node may have {} tags", Capacity::most_tags);
  return "it has been forgotten";
}

}  // namespace

FarmService::FarmService(Sessions& sessions, SetSetting set_setting)
    : sessions_(sessions),
      node_(sessions.node()),
      set_setting_(std::move(set_setting)),
      events_(node_.roster(), node_.timers(), node_.post(), node_.kernel()),
      survey_(node_.roster(), node_.timers(), node_.post(), node_.kernel(), [this] { return measure(); }),
      recordings_(node_.roster(), node_.timers(), node_.post()) {
  node_.roster().on_change([this](const ViewChange&) { follow_settings(); });
  sessions.on<DrainNode>(
      [this](Session& session, auto request, auto call) { drain(session, request, call); });
  sessions.on<AdjustBalance>(
      [this](Session& session, auto request, auto call) { adjust(session, request, call); });
  sessions.on<AdjustCount>(
      [this](Session& session, auto request, auto call) { count(session, request, call); });
  sessions.on<AdjustShare>(
      [this](Session& session, auto request, auto call) { share(session, request, call); });
  sessions.on<RevokeTickets>(
      [this](Session& session, auto request, auto call) { revoke(session, request, call); });
  sessions.on<WatchEvents>([this](Session& session, auto, auto call) { watch(session.restrictions, call); },
                           1);
  sessions.limit_each_user<WatchEvents>(most_watchers_per_user);
  sessions.on<ReadRecorders>(
      [this](Session& session, auto request, auto call) {
        // It shows everybody's work, and makes every node send all that it has recorded.
        if (!session.is_operator()) return call.fail(Error::not_permitted, operators_only);
        recordings_.gather(
            request.wanted, [call](const observe::Recording& recording) { call.send(recording); },
            [call](const std::vector<NodeId>& gaps) { call.reply(gaps); });
      },
      1);
  sessions.on<TakeCensus>([this](Session&, auto, auto call) {
    survey_.take([call](const observe::Census& census) { call.reply(census); });
  });
  sessions.limit_each_user<TakeCensus>(most_censuses_per_user);
}

void FarmService::follow_settings() {
  const View& view = node_.roster().view();
  // Other nodes may have other settings from a view that this one skipped.
  const bool has_skipped = view.number != std::exchange(last_view_, view.number) + 1;
  if (std::exchange(settings_, view.settings) != view.settings || has_skipped)
    settings_muster_ = PolledMuster(view.number);
}

bool FarmService::are_settings_everywhere() { return settings_muster_.is_over(node_.barrier().musters()); }

void FarmService::drain(const Session& session, DrainNode request, const ClientCall<DrainNode>& call) {
  // Only the node itself knows its owner.
  const auto user = session.is_operator() ? std::nullopt : std::optional(session.caller().uid);
  const Duration deadline = request.wish.deadline.value_or(0s);
  if (request.wish.reason.size() > balance::DrainWish::longest_reason || deadline < 0s ||
      deadline > balance::DrainWish::longest_deadline)
    return call.fail(Error::invalid, "the reason is too long, or the deadline is out of range");
  node_.balance().order_drain(
      request.node, request.wish, request.turn,
      [call, draining = request.wish.draining](Result<balance::DrainAnswer> progress) {
        if (progress) return call.reply(*progress);
        call.fail(progress.error(), why_drain_failed(progress.error(), draining));
      },
      user);
}

void FarmService::adjust(const Session& session, AdjustBalance request,
                         const ClientCall<AdjustBalance>& call) {
  const auto present = balance::Settings::in(node_.roster().view());
  const balance::Settings wanted{request.enabled.value_or(present.enabled),
                                 request.moves_per_minute.value_or(present.moves_per_minute)};
  const bool may_set = session.is_operator();
  if (wanted != present && !may_set) return call.fail(Error::not_permitted, operators_only);
  const bool sets = may_set && (request.enabled || request.moves_per_minute);
  const bool is_set = !sets || set(balance::Settings::key, wanted.as_stored(), request.view);
  call.reply({present, is_set && wanted == present && are_settings_everywhere(), view_number()});
}

// True once every node has the value. One that is already in force is set again, which voids whatever a
// failed call has left on its way. Callers with other values wait their turn, or each would undo the others'
// work.
bool FarmService::set(const std::string& key, const std::string& value,
                      std::optional<ViewNumber> clients_view) {
  if (!clients_view) return false;
  const Instant now = node_.timers().now();
  std::erase_if(turns_, [&](const auto& entry) { return entry.second.until <= now; });
  Turn& turn = turns_.try_emplace(key, Turn{value}).first->second;
  if (turn.value != value) return false;
  turn.until = now + turn_patience;
  const bool is_in_view = (settings_.contains(key) ? settings_.at(key) : "") == value;
  if (!set_setting_(key, value, std::min(*clients_view, view_number())) || !is_in_view ||
      !are_settings_everywhere())
    return false;
  turns_.erase(key);
  return true;
}

void FarmService::count(const Session& session, const AdjustCount& request,
                        const ClientCall<AdjustCount>& call) {
  const Counts totals = room::counts_in(node_.roster().view());
  if (request.total || request.removes) {
    const auto present = totals.find(request.label);
    const bool is_so = present == totals.end() ? request.removes : present->second == request.total;
    const bool may_set = session.is_operator();
    if (!is_so && !may_set) return call.fail(Error::not_permitted, operators_only);
    if (const auto label = room::parse_label(request.label); !label)
      return call.fail(Error::invalid, label.error());
    if (!is_so && request.total && !would_fit(totals, request.label, *request.total))
      return call.fail(Error::refused,
                       fmt::format("the names and numbers of all counts may have {} bytes; 'vp count NAME "
                                   "--remove' forgets one",
                                   room_for_counts));
    const std::string value = request.total ? std::to_string(*request.total) : "";
    const bool is_set = !may_set || set(std::string(room::count_prefix) + request.label, value, request.view);
    if (!is_so || !is_set || !are_settings_everywhere()) return call.reply({.view = view_number()});
  }
  node_.room().survey([call, totals, view = view_number()](const Result<room::Occupancy>& held) {
    call.reply({totals, held ? held->counts : Counts{}, held.has_value(), view});
  });
}

void FarmService::share(const Session& session, const AdjustShare& request,
                        const ClientCall<AdjustShare>& call) {
  const room::Shares shares = room::shares_in(node_.roster().view());
  if (!request.weight && !request.removes) return call.reply({shares, true, view_number()});
  if (!session.is_operator()) return call.fail(Error::not_permitted, operators_only);
  if (const auto label = room::parse_label(request.account); !label)
    return call.fail(Error::invalid, label.error());
  std::string value;
  if (request.weight) {
    if (*request.weight == 0 || *request.weight > room::Share::greatest_weight)
      return call.fail(Error::invalid, fmt::format("a weight is from 1 to {}", room::Share::greatest_weight));
    const auto present = shares.find(request.account);
    if (present == shares.end() && shares.size() >= room::Share::most)
      return call.fail(Error::refused,
                       fmt::format("a farm may have {} accounts; 'vp share NAME --remove' forgets one",
                                   room::Share::most));
    const auto group = request.group.value_or(present == shares.end() ? std::nullopt : present->second.group);
    value = room::Share{*request.weight, group}.as_stored();
  }
  const std::string key = std::string(room::share_prefix) + request.account;
  call.reply({shares, set(key, value, request.view), view_number()});
}

void FarmService::answer_for(const FolderWatch& folders) {
  sessions_.on<client::DeclareFolder>([this, &folders](Session& session, auto request, auto call) {
    const FolderSettings present = folder_settings_in(node_.roster().view().settings);
    if (!request.key.empty()) {
      if (!session.is_operator()) return call.fail(Error::not_permitted, operators_only);
      if (const auto objection = likeness::objection_to_folder_setting(request.key, request.value))
        return call.fail(Error::invalid, fmt::format("{:.300} {}", request.key, *objection));
      if (!present.contains(request.key) && present.size() >= likeness::SharedFolder::most)
        return call.fail(Error::refused,
                         fmt::format("a farm may declare {} folders, and an automounter's counts as one",
                                     likeness::SharedFolder::most));
    }
    const bool is_set =
        request.key.empty() || set(std::string(folder_prefix) + request.key, request.value, request.view);
    const Member& self = *node_.roster().find(node_.roster().here());
    const bool is_worker = self.is_meant_to_work();
    const bool works = self.takes_work && folders.proof() != FolderProof::none;
    call.reply({present, is_set, view_number(), session.is_operator(), !session.is_remote() && is_worker,
                folders.own_tmp(), folders.remark(), folders.undeclared(),
                !works && folders.may_soon_work()});
  });
}

void FarmService::edit_records_by(EditRecord edit_record) {
  edit_record_ = std::move(edit_record);
  sessions_.on<client::EditNode>(
      [this](Session& session, auto request, auto call) { edit(session, request, call); });
  sessions_.on<client::ExpectTag>(
      [this](Session& session, auto request, auto call) { expect(session, request, call); });
}

// Each edit changes a setting too, so the muster for those covers it.
void FarmService::edit(const Session& session, const client::EditNode& request,
                       const ClientCall<client::EditNode>& call) {
  if (!session.is_operator()) return call.fail(Error::not_permitted, operators_only);
  if (request.forgets != request.tags.empty() || request.tags.size() > Capacity::most_tags)
    return call.fail(Error::invalid, fmt::format("give from 1 to {} tags at once", Capacity::most_tags));
  for (const auto& [tag, is_wanted] : request.tags) {
    if (const auto label = room::parse_label(tag); !label) return call.fail(Error::invalid, label.error());
  }
  if (!request.view) return call.reply({.view = view_number()});
  const Result<ViewNumber> made_by = edit_record_(
      {request.node, request.forgets, request.tags, std::min(*request.view, view_number())}, request.machine);
  if (!made_by) return call.fail(made_by.error(), why_edit_failed(made_by.error()));
  call.reply({*made_by != 0 && *made_by <= view_number() && are_settings_everywhere(), view_number()});
}

void FarmService::expect(const Session& session, const client::ExpectTag& request,
                         const ClientCall<client::ExpectTag>& call) {
  const std::set<std::string> expected = expected_tags_in(node_.roster().view());
  if (request.tag.empty()) return call.reply({expected, true, view_number()});
  if (!session.is_operator()) return call.fail(Error::not_permitted, operators_only);
  if (const auto label = room::parse_label(request.tag); !label)
    return call.fail(Error::invalid, label.error());
  if (request.is_expected && !expected.contains(request.tag) && expected.size() >= most_expected_tags)
    return call.fail(Error::refused, fmt::format("a farm may expect {} tags", most_expected_tags));
  const std::string key = std::string(expected_prefix) + request.tag;
  call.reply({expected, set(key, request.is_expected ? "yes" : "", request.view), view_number()});
}

void FarmService::revoke(const Session& session, RevokeTickets request,
                         const ClientCall<RevokeTickets>& call) {
  if (!session.is_operator()) return call.fail(Error::not_permitted, operators_only);
  const View& view = node_.roster().view();
  const bool is_on_record = revocation_under(revocation_key(request.user), view).asked_in >= request.up_to;
  if (!is_on_record && request.up_to <= view.number)
    set_setting_(revocation_key(request.user), Revocation{request.up_to, request.stamp}.text(), view.number);
  call.reply({view.number, is_on_record && are_settings_everywhere()});
}

void FarmService::watch(const Restrictions& restrictions, const ClientCall<WatchEvents>& call) {
  const auto token = std::make_shared<std::uint64_t>();
  const auto end_if_lapsed = [this, call, token, lapse = restrictions.lapse] {
    const auto why = lapse ? lapse() : std::nullopt;
    if (!why) return;
    call.fail(Error::refused, *why);
    node_.submit([this, token] { unwatch(*token); });
  };
  *token =
      events_.watch([call, end_if_lapsed, dropped = std::uint64_t{0}](const observe::Event& event) mutable {
        end_if_lapsed();
        if (call.backlog() > most_unread_events) {
          ++dropped;
        } else {
          call.send({event, std::exchange(dropped, 0)});
        }
      });
  call.on_abandoned([this, token] { unwatch(*token); });
  if (!restrictions.lapse) return;
  ticket_checks_[*token] = end_if_lapsed;
  ticket_timer_.set_within(ticket_check_period);
}

void FarmService::unwatch(std::uint64_t token) {
  events_.unwatch(token);
  ticket_checks_.erase(token);
}

// A watcher that heard of its ticket's lapse only at the next event would miss that one.
void FarmService::check_tickets() {
  for (const auto& [token, end_if_lapsed] : ticket_checks_) end_if_lapsed();
  if (!ticket_checks_.empty()) ticket_timer_.set(ticket_check_period);
}

observe::Measures FarmService::measure() const {
  const LinkCounters& links = node_.links().counters();
  const auto tables = node_.kernel().census();
  std::size_t entries = 0;
  for (const auto& [name, size] : tables) entries += size;
  return {{"arrivals_total", events_.arrivals()},
          {"balancer_moves_total", node_.balance().balancer().moves_made()},
          {"children_lost_total", events_.losses()},
          {"pieces_sent_total", links.pieces_sent},
          {"pieces_resent_total", links.pieces_resent},
          {"tracked_ids", tables.at("records")},
          {"table_entries", entries},
          {"clients", sessions_.count()},
          {std::string(TakeCensus::credentials_measure), credentials_checksum_()}};
}

}  // namespace vproc
