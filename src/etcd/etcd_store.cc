#include "etcd/etcd_store.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "base/lifetime.h"
#include "etcd/connection.h"
#include "etcd/messages.h"
#include "net/system.h"

namespace vproc {
namespace {

namespace asio = boost::asio;
using namespace etcd;

constexpr std::size_t attempts_per_call = 4;
constexpr Duration time_to_connect = 50ms;  // A machine that is up does that at once, however busy etcd is.
// For a leader that is only slow, in timeouts. It gives up itself after 7 s.
constexpr int longest_wait = 12;
constexpr Duration longest_silence = 10s;  // Of a connection on which the kernel sees nothing wrong.
constexpr Duration idle_limit = 3s;
constexpr Duration search_pause = 1s;
constexpr std::string_view no_space = "database space exceeded";  // Its code is also that of an overload.

// One request to one member. Destroying it cancels the request.
class Attempt {
 public:
  Attempt(std::shared_ptr<Connection> connection, const Request& request, std::function<void(Outcome)> done)
      : connection_(std::move(connection)), stream_(connection_->call(request, std::move(done))) {}
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() { connection_->cancel(stream_); }

  const std::shared_ptr<Connection>& connection() const { return connection_; }

 private:
  std::shared_ptr<Connection> connection_;
  StreamId stream_;
};

// A member that is cut off, paused or without a leader does not refuse: it hangs for seconds. So a call that
// has had no answer for a moment also goes to the next member, and the first answer counts. Earlier attempts
// are left open, since a store that is merely slow would otherwise never be heard.
//
// But all calls end at one leader, so repeats only add to its work. A call that has reached it is not
// repeated while it says that it leads, and no member knows a later term. And all calls to a member share one
// connection, which outlasts them, since a busy etcd would never finish handshakes that were begun anew.
//
// Every job's end waits for a commit. So the few daemons that write keep a connection open, and keep it to
// the leader, to which any other member would only pass the commit on. No answer depends on who we think
// leads.
class EtcdStore final : public KeyedStore {
 public:
  EtcdStore(asio::io_context& io, EtcdOptions options, const std::vector<Endpoint>& endpoints,
            std::shared_ptr<asio::ssl::context> tls)
      : io_(io), options_(std::move(options)), tls_(std::move(tls)), idle_timer_(io) {
    for (const Endpoint& endpoint : endpoints) members_.push_back({endpoint});
  }

  void use_keys(EtcdKeys keys) override {
    if (keys) tls_ = std::move(keys);
  }

  void read_page(Range range, std::function<void(Result<Page>)> done) override {
    start(range_request(options_.prefix, range),
          [this, from = range.from, done](const Result<std::string>& body, bool) {
            auto page = body ? parse_range(options_.prefix, *body) : std::nullopt;
            if (!page) return done(fail(Error::unavailable));
            if (from && page->next) page->next->moment = from->moment;  // An answer names the present one.
            done(std::move(*page));
          });
  }

  void commit(Transaction transaction, std::function<void(Result<bool>)> done) override {
    start(transaction_request(options_.prefix, transaction),
          [this, done](const Result<std::string>& body, bool repeated) {
            if (body == fail(full)) return done(fail(full));
            const auto commit = body ? parse_transaction(*body) : std::nullopt;
            // What refused one attempt may have been another's success.
            if (!commit || (!commit->made && repeated)) return done(fail(Error::outcome_unknown));
            if (commit->made) note_write(commit->term);
            done(commit->made);
          });
  }

  // A member of etcd 3.4 that was paused can answer a plain read from the past, so this one names its moment.
  void confirm(Entry expected, std::function<void(Result<bool>)> done) override {
    start(barrier_request(options_.prefix), [this, expected, done](const Result<std::string>& body, bool) {
      const auto moment = body ? parse_revision(*body) : std::nullopt;
      if (!moment) return done(fail(Error::unavailable));
      compare({.prefix = expected.key, .from = Bookmark{.moment = *moment}}, expected, done);
    });
  }

  void ask_if_led_from_here(std::function<void(bool)> done) override {
    const std::optional<std::size_t> member = options_.own_member;
    if (!member || is_cut()) return;
    own_inquiry_.emplace(connect(*member), status_request(),
                         [this, done = std::move(done)](const Outcome& status) {
                           own_inquiry_.reset();
                           done(status && parse_leadership(*status));
                         });
  }

 private:
  struct EtcdMember {
    Endpoint endpoint;
    std::shared_ptr<Connection> connection;
    std::unique_ptr<Attempt> inquiry;  // Whether it leads.
    std::unique_ptr<Attempt> ping;
    std::string trouble;  // What was last logged.
  };
  struct Leader {
    std::size_t member;
    std::uint64_t term;
    Instant said_at;
  };
  struct Turn {
    std::size_t member;
    std::uint64_t term;                // The latest that we knew of when it began.
    std::unique_ptr<Attempt> attempt;  // Null once failed.
  };
  using Done = std::function<void(const Result<std::string>& body, bool repeated)>;
  struct Call {
    explicit Call(asio::io_context& io) : timer(io) {}
    Request request;
    Done done;
    Instant began = net::now();
    asio::steady_timer timer;
    std::vector<Turn> turns;
    Lifetime lifetime;
  };
  using CallIterator = std::list<Call>::iterator;

  void start(Request request, Done done) {
    const auto call = calls_.emplace(calls_.end(), io_);
    call->request = std::move(request);
    call->done = std::move(done);
    attempt(call, preferred_);
  }

  void attempt(CallIterator call, std::size_t member) {
    const std::size_t turn = call->turns.size();
    call->turns.push_back({member, latest_term_});
    wait(call, time_to_connect, [=, this] {
      const auto& open = call->turns[turn].attempt;
      if (has_untried(call) && open && open->connection()->is_connecting()) return go_on(call);
      const bool is_last = turn + 1 == attempts_per_call;
      await_answer(call, (is_last ? 2 * options_.timeout : options_.timeout) - time_to_connect);
    });

    if (is_cut()) return;
    call->turns[turn].attempt =
        std::make_unique<Attempt>(connect(member), call->request, [=, this](Outcome outcome) {
          call->turns[turn].attempt = nullptr;
          if (is_cut()) return;
          if (outcome) {
            // A call that began before the leader was found says nothing against it.
            if (call->turns.size() > 1) preferred_ = member;
            members_[member].trouble.clear();
            return finish(call, std::move(*outcome));
          }
          note_trouble(member, outcome.error());
          if (outcome.error().ends_with(no_space)) return finish(call, fail(full));
          // Go straight on to a member not yet tried. Those that were get time to elect a leader.
          if (call->turns.size() == turn + 1 && has_untried(call)) attempt(call, after(member));
        });
  }

  std::size_t after(std::size_t member) const { return (member + 1) % members_.size(); }

  bool has_untried(CallIterator call) const {
    return call->turns.size() < std::min(attempts_per_call, members_.size());
  }

  // At first only the member that has the call is asked who leads, which needs no other connection.
  void await_answer(CallIterator call, Duration span) {
    wait(call, span / 2, [=, this] {
      const bool asks_all = net::now() - call->began > options_.timeout;
      for (std::size_t member = 0; member < members_.size(); ++member) {
        if (asks_all || member == call->turns.back().member) ask_if_leader(member);
      }
      ping_leader();
      wait(call, span / 2, [=, this] {
        if (!is_with_leader(call)) return go_on(call);
        if (net::now() - call->began < longest_wait * options_.timeout)
          return await_answer(call, options_.timeout);
        note_trouble(leader_->member, "no answer");
        finish(call, fail(Error::unavailable));
      });
    });
  }

  // A member's status waits for its disk, and its list of members does not.
  void ping_leader() {
    if (!leader_ || is_cut()) return;
    const std::size_t member = leader_->member;
    const std::shared_ptr<Connection> connection = connect(member);
    std::unique_ptr<Attempt>& ping = members_[member].ping;
    if (ping && ping->connection() == connection) return;
    ping = std::make_unique<Attempt>(connection, member_list_request(), [this, member](const Outcome& list) {
      members_[member].ping = nullptr;
      if (list && leader_ && leader_->member == member) leader_->said_at = net::now();
    });
  }

  std::optional<std::size_t> present_leader() const {
    const bool is_fresh = leader_ && net::now() - leader_->said_at < options_.timeout * 3 / 2;
    return is_fresh && leader_->term == latest_term_ ? std::optional(leader_->member) : std::nullopt;
  }

  // What a member was given in an earlier term, it may have passed on to a leader that has since died.
  bool is_with_leader(CallIterator call) const {
    const std::optional<std::size_t> leader = present_leader();
    return std::ranges::any_of(call->turns, [&](const Turn& turn) {
      return turn.attempt && turn.member == leader && turn.term == latest_term_;
    });
  }

  void go_on(CallIterator call) {
    const Turn& last = call->turns.back();
    const std::optional<std::size_t> leader = present_leader();
    if (last.attempt && last.member != leader) note_trouble(last.member, "no answer");
    if (call->turns.size() == attempts_per_call) return finish(call, fail(Error::unavailable));
    attempt(call, leader.value_or(after(last.member)));
  }

  // Calls `then` after `delay`, unless the call has ended or begun another attempt than the one that it is
  // making.
  static void wait(CallIterator call, Duration delay, std::function<void()> then) {
    call->timer.expires_after(delay);
    call->timer.async_wait(call->lifetime.guard(
        [call, turns = call->turns.size(), then = std::move(then)](boost::system::error_code cancelled) {
          if (!cancelled && call->turns.size() == turns) then();
        }));
  }

  void finish(CallIterator call, Result<std::string> body) {
    const std::function<void()> answer = [done = std::move(call->done), body = std::move(body),
                                          repeated = call->turns.size() > 1] { done(body, repeated); };
    calls_.erase(call);
    if (options_.deliver) {
      options_.deliver(answer);
    } else {
      answer();
    }
  }

  // TCP's own back-off would keep a connection silent long after the network has healed.
  bool is_usable(const Connection& connection) const {
    const Duration silence = connection.silence();
    return connection.takes_calls() && silence < longest_silence &&
           (silence < 2 * options_.timeout || !connection.is_blocked());
  }

  std::shared_ptr<Connection> connect(std::size_t member) {
    std::shared_ptr<Connection>& connection = members_[member].connection;
    if (!connection || !is_usable(*connection))
      connection = std::make_shared<Connection>(io_, members_[member].endpoint, tls_);
    close_idle_later();
    return connection;
  }

  void close_idle_later() {
    idle_timer_.expires_after(idle_limit);
    idle_timer_.async_wait(lifetime_.guard([this](boost::system::error_code cancelled) {
      if (!cancelled) close_idle();
    }));
  }

  void close_idle() {
    if (!calls_.empty()) return close_idle_later();
    for (std::size_t member = 0; member < members_.size(); ++member) {
      members_[member].inquiry = nullptr;
      members_[member].ping = nullptr;
      if (member != preferred_ || !has_written_) members_[member].connection = nullptr;
    }
  }

  void note_write(std::uint64_t term) {
    has_written_ = true;
    latest_term_ = term;
    const bool is_known = leader_ && leader_->term == term;
    if ((is_known && leader_->member == preferred_) || members_.size() == 1 || net::now() < next_search_)
      return;
    next_search_ = net::now() + search_pause;
    // Later, since whoever waits for this commit comes first.
    asio::post(io_, lifetime_.guard([this] {
      for (std::size_t member = 0; member < members_.size(); ++member) ask_if_leader(member);
    }));
  }

  // A leader that was cut off may not know yet that it has been replaced, but its term gives it away.
  void ask_if_leader(std::size_t member) {
    if (is_cut()) return;
    std::shared_ptr<Connection> connection = connect(member);
    std::unique_ptr<Attempt>& inquiry = members_[member].inquiry;
    if (inquiry && inquiry->connection() == connection) return;
    inquiry = std::make_unique<Attempt>(
        std::move(connection), status_request(), [this, member](const Outcome& status) {
          members_[member].inquiry = nullptr;
          if (leader_ && leader_->member == member) leader_.reset();
          if (!status) return;
          latest_term_ = std::max(latest_term_, parse_leaders_term(*status).value_or(0));
          if (parse_leadership(*status) != latest_term_) return;
          leader_ = {member, latest_term_, net::now()};
          preferred_ = member;
        });
  }

  void note_trouble(std::size_t member, const std::string& trouble) {
    if (preferred_ == member) preferred_ = after(member);
    if (std::exchange(members_[member].trouble, trouble) != trouble && options_.log) {
      options_.log(fmt::format("etcd at {}: {}", members_[member].endpoint.url, trouble));
    }
  }

  bool is_cut() const { return options_.is_cut && options_.is_cut(); }

  asio::io_context& io_;
  EtcdOptions options_;
  std::shared_ptr<asio::ssl::context> tls_;
  std::vector<EtcdMember> members_;
  std::size_t preferred_ = 0;
  bool has_written_ = false;
  std::uint64_t latest_term_ = 0;
  std::optional<Leader> leader_;
  std::optional<Attempt> own_inquiry_;
  Instant next_search_{};
  std::list<Call> calls_;
  asio::steady_timer idle_timer_;
  Lifetime lifetime_;
};

}  // namespace

std::optional<std::size_t> find_etcd_member(const std::vector<std::string>& endpoints,
                                            const std::vector<std::string>& hosts) {
  for (std::size_t member = 0; member < endpoints.size(); ++member) {
    const std::optional<Endpoint> endpoint = Endpoint::parse(endpoints[member]);
    if (endpoint && endpoint->kind != Endpoint::Kind::unix_socket &&
        std::ranges::count(hosts, endpoint->host) != 0)
      return member;
  }
  return std::nullopt;
}

tl::expected<EtcdKeys, std::string> load_etcd_keys(const EtcdOptions& options) {
  const auto is_https = [](const std::string& url) { return url.starts_with("https://"); };
  if (std::ranges::none_of(options.endpoints, is_https)) return nullptr;
  return load_credentials(options.ca_file, options.certificate_file, options.key_file);
}

tl::expected<std::unique_ptr<KeyedStore>, std::string> open_etcd_store(asio::io_context& io,
                                                                       EtcdOptions options) {
  if (options.endpoints.empty()) return tl::unexpected<std::string>("name at least one etcd endpoint");
  std::vector<Endpoint> endpoints;
  for (const std::string& url : options.endpoints) {
    const std::optional<Endpoint> endpoint = Endpoint::parse(url);
    if (!endpoint) {
      return tl::unexpected(
          fmt::format("'{}' is not an etcd endpoint: write https://HOST:PORT, http://HOST:PORT or unix:PATH "
                      "(of at most 107 bytes)",
                      url));
    }
    endpoints.push_back(*endpoint);
  }
  auto keys = load_etcd_keys(options);
  if (!keys) return tl::unexpected(keys.error());
  return std::make_unique<EtcdStore>(io, std::move(options), endpoints, std::move(*keys));
}

}  // namespace vproc
