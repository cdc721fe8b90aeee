#include "etcd/etcd_store.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "base/lifetime.h"
#include "etcd/connection.h"
#include "etcd/messages.h"

namespace vproc {
namespace {

namespace asio = boost::asio;
using namespace etcd;

constexpr std::size_t attempts_per_call = 4;
constexpr Duration time_to_connect = 50ms;  // A machine that is up does that at once, however busy etcd is.
constexpr Duration idle_limit = 3s;
constexpr Duration search_pause = 1s;
constexpr std::string_view no_space = "database space exceeded";  // Its code is also that of an overload.

// A member that is cut off, paused or without a leader does not refuse: it hangs for seconds. So a call that
// has had no answer for a moment also goes to the next member, and the first answer counts. Earlier attempts
// are left open, since a store that is merely slow would otherwise never be heard.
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
    own_inquiry_ = connect(*member);
    own_inquiry_->call(status_request(), [this, member, done = std::move(done)](const Outcome& status) {
      std::unique_ptr<Connection> used = std::move(own_inquiry_);
      if (status) keep(*member, std::move(used));
      done(status && parse_leadership(*status));
    });
  }

 private:
  struct EtcdMember {
    Endpoint endpoint;
    std::unique_ptr<Connection> idle;
    std::unique_ptr<Connection> inquiry;  // Whether it leads.
    std::string trouble;                  // What was last logged.
  };
  struct Leader {
    std::size_t member;
    std::uint64_t term;
  };
  using Done = std::function<void(const Result<std::string>& body, bool repeated)>;
  struct Call {
    explicit Call(asio::io_context& io) : timer(io) {}
    Request request;
    Done done;
    std::size_t first_member = 0;
    asio::steady_timer timer;
    std::vector<std::unique_ptr<Connection>> attempts;  // Null once failed.
    Lifetime lifetime;
  };
  using CallIterator = std::list<Call>::iterator;

  void start(Request request, Done done) {
    const auto call = calls_.emplace(calls_.end(), io_);
    call->request = std::move(request);
    call->done = std::move(done);
    call->first_member = preferred_;
    attempt(call);
  }

  void attempt(CallIterator call) {
    const std::size_t turn = call->attempts.size();
    const bool is_last = turn + 1 == attempts_per_call;
    const std::size_t member = (call->first_member + turn) % members_.size();
    auto& connection = call->attempts.emplace_back();
    const auto give_up = [=, this] {
      if (call->attempts[turn]) note_trouble(member, "no answer");
      if (is_last) return finish(call, fail(Error::unavailable));
      attempt(call);
    };
    wait(call, time_to_connect, [=, this] {
      const bool has_untried = !is_last && turn + 1 < members_.size();
      if (has_untried && call->attempts[turn] && call->attempts[turn]->is_connecting()) return give_up();
      wait(call, (is_last ? 2 * options_.timeout : options_.timeout) - time_to_connect, give_up);
    });

    if (is_cut()) return;
    connection = connect(member);
    connection->call(call->request, [=, this](Outcome outcome) {
      std::unique_ptr<Connection> used = std::move(call->attempts[turn]);
      if (is_cut()) return;
      if (outcome) {
        // A call that began before the leader was found says nothing against it.
        if (call->attempts.size() > 1) preferred_ = member;
        keep(member, std::move(used));
        return finish(call, std::move(*outcome));
      }
      note_trouble(member, outcome.error());
      if (outcome.error().ends_with(no_space)) return finish(call, fail(full));
      // Go straight on to a member not yet tried. Those that were get time to elect a leader.
      if (call->attempts.size() == turn + 1 && !is_last && turn + 1 < members_.size()) attempt(call);
    });
  }

  // Calls `then` after `delay`, unless the call has ended or begun another attempt than the one that it is
  // making.
  static void wait(CallIterator call, Duration delay, std::function<void()> then) {
    call->timer.expires_after(delay);
    call->timer.async_wait(
        call->lifetime.guard([call, attempts = call->attempts.size(),
                              then = std::move(then)](boost::system::error_code cancelled) {
          if (!cancelled && call->attempts.size() == attempts) then();
        }));
  }

  void finish(CallIterator call, Result<std::string> body) {
    const std::function<void()> answer = [done = std::move(call->done), body = std::move(body),
                                          repeated = call->attempts.size() > 1] { done(body, repeated); };
    calls_.erase(call);
    if (options_.deliver) {
      options_.deliver(answer);
    } else {
      answer();
    }
  }

  std::unique_ptr<Connection> connect(std::size_t member) {
    std::unique_ptr<Connection> idle = std::move(members_[member].idle);
    if (idle && idle->takes_calls()) return idle;
    return std::make_unique<Connection>(io_, members_[member].endpoint, tls_);
  }

  void keep(std::size_t member, std::unique_ptr<Connection> connection) {
    members_[member].trouble.clear();
    members_[member].idle = std::move(connection);
    idle_timer_.expires_after(idle_limit);
    idle_timer_.async_wait(lifetime_.guard([this](boost::system::error_code cancelled) {
      if (!cancelled) close_idle();
    }));
  }

  void close_idle() {
    for (std::size_t member = 0; member < members_.size(); ++member) {
      members_[member].inquiry = nullptr;
      if (member != preferred_ || !written_in_) members_[member].idle = nullptr;
    }
  }

  void note_write(std::uint64_t term) {
    written_in_ = term;
    const auto now = std::chrono::steady_clock::now();
    const bool is_known = leader_ && leader_->term == term;
    if ((is_known && leader_->member == preferred_) || members_.size() == 1 || now < next_search_) return;
    next_search_ = now + search_pause;
    // Later, since whoever waits for this commit comes first.
    asio::post(io_, lifetime_.guard([this] {
      for (std::size_t member = 0; member < members_.size() && !is_cut(); ++member) ask_if_leader(member);
    }));
  }

  // A leader that was cut off may not know yet that it has been replaced, but its term gives it away.
  void ask_if_leader(std::size_t member) {
    members_[member].inquiry = std::make_unique<Connection>(io_, members_[member].endpoint, tls_);
    members_[member].inquiry->call(status_request(), [this, member](const Outcome& status) {
      std::unique_ptr<Connection> used = std::move(members_[member].inquiry);
      const auto term = status ? parse_leadership(*status) : std::nullopt;
      if (!term || term < written_in_) return;
      leader_ = {member, *term};
      preferred_ = member;
      keep(member, std::move(used));
    });
  }

  void note_trouble(std::size_t member, const std::string& trouble) {
    if (preferred_ == member) preferred_ = (member + 1) % members_.size();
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
  std::optional<std::uint64_t> written_in_;  // The term of our last write.
  std::optional<Leader> leader_;
  std::unique_ptr<Connection> own_inquiry_;
  std::chrono::steady_clock::time_point next_search_;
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
