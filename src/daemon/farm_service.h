// Serves drain, balance, count, share, events and the census behind top, web and metrics. It lasts for one
// incarnation.
#pragma once

#include "client/farm_requests.h"
#include "client/fleet_requests.h"
#include "daemon/sessions.h"
#include "link/polled_muster.h"
#include "observe/events.h"
#include "observe/recordings.h"
#include "observe/survey.h"

namespace vproc {

class FolderWatch;

class FarmService {
 public:
  // As Membership::set_setting.
  using SetSetting = std::function<bool(std::string key, std::string value, ViewNumber seen)>;

  // Only operators may change the farm.
  FarmService(Sessions& sessions, SetSetting set_setting);

  void answer_for(const FolderWatch& folders);  // Serves `vp cluster mark`.
  // Serves `vp forget` and `vp tag`, by Membership::edit_record.
  using EditRecord = std::function<Result<ViewNumber>(const RecordEdit&, const std::string& machine)>;
  void edit_records_by(EditRecord edit_record);

  // A census gives this for each node, so that the operator can tell who has reloaded.
  void show_credentials(std::function<std::uint64_t()> checksum) {
    credentials_checksum_ = std::move(checksum);
  }
  observe::Events& events() { return events_; }

 private:
  struct Turn {
    std::string value;
    Instant until;
  };

  void drain(const Session& session, client::DrainNode request, const ClientCall<client::DrainNode>& call);
  void adjust(const Session& session, client::AdjustBalance request,
              const ClientCall<client::AdjustBalance>& call);
  void count(const Session& session, const client::AdjustCount& request,
             const ClientCall<client::AdjustCount>& call);
  void share(const Session& session, const client::AdjustShare& request,
             const ClientCall<client::AdjustShare>& call);
  void revoke(const Session& session, client::RevokeTickets request,
              const ClientCall<client::RevokeTickets>& call);
  void edit(const Session& session, const client::EditNode& request,
            const ClientCall<client::EditNode>& call);
  void expect(const Session& session, const client::ExpectTag& request,
              const ClientCall<client::ExpectTag>& call);
  void follow_settings();
  bool are_settings_everywhere();
  ViewNumber view_number() const { return node_.roster().view().number; }
  bool set(const std::string& key, const std::string& value, std::optional<ViewNumber> clients_view);
  void watch(const Restrictions& restrictions, const ClientCall<client::WatchEvents>& call);
  void unwatch(std::uint64_t token);
  void check_tickets();
  observe::Measures measure() const;

  Sessions& sessions_;
  Node& node_;
  SetSetting set_setting_;
  EditRecord edit_record_;
  std::map<std::string, Turn> turns_;  // By the key that is being set.
  ViewNumber last_view_ = 0;
  std::map<std::string, std::string> settings_;  // In that view.
  PolledMuster settings_muster_{0};              // For the view that brought them.
  std::function<std::uint64_t()> credentials_checksum_ = [] { return 0; };
  observe::Events events_;
  observe::Survey survey_;
  observe::Recordings recordings_;
  std::map<std::uint64_t, std::function<void()>> ticket_checks_;  // By the tokens of `events_`.
  Timer ticket_timer_{node_.timers(), [this] { check_tickets(); }};
};

}  // namespace vproc
