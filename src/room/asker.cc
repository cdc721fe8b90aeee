#include "room/asker.h"

#include <algorithm>
#include <cmath>

namespace vproc::room {

struct Asker::Announce {
  static constexpr std::string_view name = "RoomUserAnnounced";
  Uid user;
  bool has_work;
};
struct Asker::Ask {
  static constexpr std::string_view name = "RoomWorkAsked";
  Uid user;
};
struct Asker::Offer {
  static constexpr std::string_view name = "RoomWorkOffered";
  std::int64_t standing;  // In billionths.
  std::vector<Row> rows;
};
struct Asker::Take {
  static constexpr std::string_view name = "RoomWorkTaken";
  Demand demand;
  Amount amount;
  bool is_kept, was_kept;
};
struct Asker::Returned {
  static constexpr std::string_view name = "RoomReturned";
  Demand demand;
  Amount amount;
};

namespace {

constexpr double history = 30;  // Seconds: what the matcher arrives at for 20 s frames.

std::size_t probes_in(const View& view) { return std::stoul(view.settings.at("matching")); }

}  // namespace

Asker::Asker(Roster& roster, Timers& timers, Post& post, Holds& holds)
    : roster_(roster),
      timers_(timers),
      post_(post),
      holds_(holds),
      random_(number_of(roster.here())),
      again_(timers, [this] { ask(); }) {
  roster.on_change([this](const ViewChange&) {
    farm_ = {};
    for (const Member& member : roster_.view().members) farm_ = farm_ + Amount::of(member.capacity);
  });
  post.on<WaitingAtHome>([this](Incarnation from, WaitingAtHome&& news) {
    Home& home = home_of(news.waiting.user);
    home.waiting[news.waiting.job] = {from.node, news.waiting.rows};
    if (news.waiting.rows.empty()) home.waiting.erase(news.waiting.job);
    if (std::exchange(home.is_announced, !home.waiting.empty()) == !home.waiting.empty()) return;
    for (const Member& member : roster_.view().members)
      post_.send(member.node, Announce{news.waiting.user, home.is_announced});
  });
  post.on<Announce>([this](Incarnation, Announce news) {
    std::erase(users_, news.user);
    if (!news.has_work) return;
    users_.push_back(news.user);
    last_user_ = news.user;
    again_.set_within(1ms * (random_() % 500));
  });
  post.on<Ask>([this](Incarnation from, Ask ask) {
    Home& home = home_of(ask.user);
    Offer offer{static_cast<std::int64_t>(1e9 * (share_of(home.held) + home.used / history))};
    for (const auto& [job, entry] : home.waiting) {
      for (const Waiting::Row& row : entry.second) offer.rows.push_back({row.demand, entry.first});
    }
    std::ranges::stable_sort(offer.rows, {},
                             [&](const Row& row) { return share_of(home.jobs[row.demand.job]); });
    post_.send(from, offer);
  });
  post.on<Offer>([this](Incarnation, Offer&& offer) {
    offers_.emplace_back(static_cast<double>(offer.standing) / 1e9, std::move(offer.rows));
    if (--awaited_ == 0) choose();
  });
  post.on<Take>([this](Incarnation, const Take& take) {
    Home& home = home_of(take.demand.user);
    if (take.is_kept) home.kept = home.kept + take.amount;
    if (take.was_kept) home.kept = home.kept - take.amount;
    if (take.was_kept) return;
    home.held = home.held + take.amount;
    home.jobs[take.demand.job] = home.jobs[take.demand.job] + take.amount;
  });
  post.on<Returned>([this](Incarnation, const Returned& returned) {
    Home& home = home_of(returned.demand.user);
    home.held = home.held - returned.amount;
    home.jobs[returned.demand.job] = home.jobs[returned.demand.job] - returned.amount;
  });
}

Asker::Home& Asker::home_of(Uid user) {
  Home& home = homes_[user];
  const Duration span = timers_.now() - std::exchange(home.updated, timers_.now());
  home.used += share_of(home.held - home.kept) * std::chrono::duration<double>(span).count();
  return home;
}

double Asker::share_of(Amount amount) const {
  return std::max(static_cast<double>(amount.cores) / static_cast<double>(farm_.cores),
                  static_cast<double>(amount.memory) / static_cast<double>(farm_.memory));
}

void Asker::on_released(const Hold& hold) {
  if (!is_matched_by_asking(roster_)) return;
  post_.send(home_node_of(roster_, hold.demand.user), Returned{hold.demand, hold.amount});
  last_user_ = hold.demand.user;
  fruitless_ = 0;
  again_.set(0s);
}

void Asker::ask() {
  const Capacity& capacity = roster_.find(roster_.here())->capacity;
  const Amount free = Amount::of(capacity) - holds_.held();
  if (awaited_ != 0 || free.cores == 0 || users_.empty()) return;
  if (kept_) {
    if (free.covers(kept_->demand.need.on(capacity))) take(*kept_, false);
    return;
  }
  std::ranges::shuffle(users_, random_);
  if (const auto last = std::ranges::find(users_, last_user_); last != users_.end())
    std::iter_swap(last, users_.begin());
  offers_.clear();
  awaited_ = std::min(users_.size(), probes_in(roster_.view()));
  for (std::size_t i = 0; i < awaited_; ++i) post_.send(home_node_of(roster_, users_[i]), Ask{users_[i]});
}

void Asker::choose() {
  const Capacity& capacity = roster_.find(roster_.here())->capacity;
  const Amount held = holds_.held(), free = Amount::of(capacity) - held;
  std::ranges::stable_sort(offers_, {}, [](const auto& offer) { return offer.first; });
  std::optional<std::pair<double, Row>> strongest;  // With the standing above which it may not be passed.
  for (const auto& [standing, rows] : offers_) {
    for (const Row& row : rows) {
      if (!row.demand.need.suits(capacity)) continue;
      const Amount wanted = row.demand.need.on(capacity), lacking = wanted - free;
      if (free.covers(wanted)) {
        const bool keeps = strongest && standing > strongest->first;
        return take(keeps ? strongest->second : row, keeps);
      }
      const double part = std::max(static_cast<double>(lacking.cores) / static_cast<double>(held.cores),
                                   static_cast<double>(lacking.memory) / static_cast<double>(held.memory));
      const double bar = standing + 0.3 * std::ceil(part * static_cast<double>(holds_.all().size())) /
                                        static_cast<double>(users_.size());
      if (!strongest || bar < strongest->first) strongest = {bar, row};
    }
  }
  // Others may have work that fits, and no message will say so.
  again_.set(++fruitless_ < 3 ? 0s : 2s);
}

void Asker::take(const Row& row, bool is_kept) {
  const Row taken = row;
  const Amount amount = taken.demand.need.on(roster_.find(roster_.here())->capacity);
  post_.send(home_node_of(roster_, taken.demand.user),
             Take{taken.demand, amount, is_kept, kept_.has_value()});
  if (is_kept || kept_) on_kept(roster_.here(), is_kept);
  kept_ = is_kept ? std::optional(taken) : std::nullopt;
  if (is_kept) return;
  const HoldId id{roster_.view().number, std::uint64_t{number_of(roster_.here())} << 40 | ++serial_};
  holds_.on(Reserve{id.view, roster_.incarnation_of(taken.source), {id, taken.demand}});
  again_.set(0s);
}

}  // namespace vproc::room
