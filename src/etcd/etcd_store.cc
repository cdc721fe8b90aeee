#include "etcd/etcd_store.h"

#include <fmt/core.h>

#include <boost/asio/steady_timer.hpp>
#include <list>

#include "base/lifetime.h"
#include "etcd/connection.h"

namespace vproc {
namespace {

namespace asio = boost::asio;
using namespace etcd;

constexpr std::size_t attempts_per_call = 4;
constexpr Duration idle_limit = 3s;

// A member that is cut off, paused or without a leader does not refuse: it hangs for seconds. So a call that
// has had no answer for a moment also goes to the next member, and the first answer counts. Earlier attempts
// are left open, since a store that is merely slow would otherwise never be heard.
class EtcdStore final : public Store {
 public:
  EtcdStore(asio::io_context& io, EtcdOptions options, const std::vector<Endpoint>& endpoints,
            std::shared_ptr<asio::ssl::context> tls)
      : io_(io), options_(std::move(options)), tls_(std::move(tls)), idle_timer_(io) {
    for (const Endpoint& endpoint : endpoints) members_.push_back({endpoint});
  }
  ~EtcdStore() override {
    for (Call& call : calls_) abandon(call);
  }

  void read_page(Range range, std::function<void(Result<Page>)> done) override {
    start(range_request(options_.prefix, range),
          [this, from = range.from, done](const std::optional<std::string>& body, bool) {
            auto page = body ? parse_range(options_.prefix, *body) : std::nullopt;
            if (!page) return done(fail(Error::unavailable));
            if (from && page->next) page->next->moment = from->moment;  // An answer names the present one.
            done(std::move(*page));
          });
  }

  void commit(Transaction transaction, std::function<void(Result<bool>)> done) override {
    start(transaction_request(options_.prefix, transaction),
          [done](const std::optional<std::string>& body, bool repeated) {
            const auto made = body ? parse_transaction(*body) : std::nullopt;
            // What refused one attempt may have been another's success.
            made && (*made || !repeated) ? done(*made) : done(fail(Error::outcome_unknown));
          });
  }

 private:
  struct EtcdMember {
    Endpoint endpoint;
    std::shared_ptr<Connection> idle;
    std::string trouble;  // What was last logged.
  };
  using Done = std::function<void(const std::optional<std::string>& body, bool repeated)>;
  struct Call {
    explicit Call(asio::io_context& io) : timer(io) {}
    Request request;
    Done done;
    std::size_t first_member = 0;
    asio::steady_timer timer;
    std::vector<std::shared_ptr<Connection>> attempts;  // Null once failed.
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
    call->timer.expires_after(is_last ? 2 * options_.timeout : options_.timeout);
    const std::size_t member = (call->first_member + turn) % members_.size();
    call->timer.async_wait(call->lifetime.guard([=, this](boost::system::error_code cancelled) {
      if (cancelled || call->attempts.size() != turn + 1) return;
      if (call->attempts[turn]) note_trouble(member, "no answer");
      is_last ? finish(call, std::nullopt) : attempt(call);
    }));

    auto& connection = call->attempts.emplace_back();
    if (is_cut()) return;
    connection = std::exchange(members_[member].idle, nullptr);
    if (!connection) connection = Connection::make(io_, members_[member].endpoint, tls_);
    connection->post(call->request, [=, this](Connection::Outcome outcome) {
      std::shared_ptr<Connection> used = std::exchange(call->attempts[turn], nullptr);
      if (is_cut()) return;
      if (outcome) {
        keep(member, std::move(used));
        return finish(call, std::move(*outcome));
      }
      note_trouble(member, outcome.error());
      // Go straight on to a member not yet tried. Those that were get time to elect a leader.
      if (call->attempts.size() == turn + 1 && !is_last && turn + 1 < members_.size()) attempt(call);
    });
  }

  void finish(CallIterator call, std::optional<std::string> body) {
    const std::function<void()> answer = [done = std::move(call->done), body = std::move(body),
                                          repeated = call->attempts.size() > 1] { done(body, repeated); };
    abandon(*call);
    calls_.erase(call);
    options_.deliver ? options_.deliver(answer) : answer();
  }

  static void abandon(Call& call) {
    for (const auto& connection : call.attempts) {
      if (connection) connection->close();
    }
  }

  void keep(std::size_t member, std::shared_ptr<Connection> connection) {
    preferred_ = member;
    members_[member].trouble.clear();
    members_[member].idle = std::move(connection);
    idle_timer_.expires_after(idle_limit);
    idle_timer_.async_wait(lifetime_.guard([this](boost::system::error_code cancelled) {
      if (cancelled) return;
      for (EtcdMember& each : members_) each.idle = nullptr;
    }));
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
  std::list<Call> calls_;
  asio::steady_timer idle_timer_;
  Lifetime lifetime_;
};

}  // namespace

tl::expected<std::unique_ptr<Store>, std::string> open_etcd_store(asio::io_context& io, EtcdOptions options) {
  if (options.endpoints.empty()) return tl::unexpected<std::string>("name at least one etcd endpoint");
  std::vector<Endpoint> endpoints;
  std::shared_ptr<asio::ssl::context> tls;
  for (const std::string& url : options.endpoints) {
    const std::optional<Endpoint> endpoint = Endpoint::parse(url);
    if (!endpoint) {
      return tl::unexpected(
          fmt::format("'{}' is not an etcd endpoint: write https://HOST:PORT, http://HOST:PORT or unix:PATH "
                      "(of at most 107 bytes)",
                      url));
    }
    endpoints.push_back(*endpoint);
    if (endpoint->kind != Endpoint::Kind::https || tls) continue;
    auto credentials = load_credentials(options.ca_file, options.certificate_file, options.key_file);
    if (!credentials) return tl::unexpected(credentials.error());
    tls = *credentials;
  }
  return std::make_unique<EtcdStore>(io, std::move(options), endpoints, std::move(tls));
}

}  // namespace vproc
