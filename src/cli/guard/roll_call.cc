#include "cli/guard/roll_call.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <random>

#include "base/wire.h"
#include "etcd/connection.h"

namespace vproc::guard {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// A question is a line that is never the same twice. A running etcd takes it for bad HTTP, and hangs up.
constexpr std::string_view greeting = "vproc-roll-call-";
constexpr std::size_t question_size = greeting.size() + 34;
constexpr std::size_t max_answer = 1 << 20;

std::string greeting_of(const std::string& peer_url) {
  return fmt::format("{}{:016x}", greeting, std::hash<std::string>()(peer_url));
}

std::string new_question(const std::string& askers_url) {
  std::random_device random;
  return fmt::format("{}{:08x}{:08x}\r\n", greeting_of(askers_url), random(), random());
}

struct Answer {
  Standing standing;
  std::string signature;
};

std::string sign(const net::Key& key, std::string_view question, std::string_view peer_url,
                 const Standing& standing) {
  const net::Key signature =
      net::Signer(key).sign(fmt::format("{} {} {}", question, peer_url, encode(standing)));
  return {signature.begin(), signature.end()};
}

std::optional<asio::generic::stream_protocol::endpoint> place_of(const std::string& peer_url) {
  const auto endpoint = etcd::Endpoint::parse(peer_url);
  if (!endpoint) return std::nullopt;
  if (endpoint->kind == etcd::Endpoint::Kind::unix_socket)
    return asio::local::stream_protocol::endpoint(endpoint->host);
  const auto address = net::Address::resolve(peer_url.substr(peer_url.find("//") + 2));
  if (!address) return std::nullopt;
  return asio::generic::stream_protocol::endpoint(address->data(), address->size());
}

// All that is said there before it hangs up.
std::optional<std::string> reply_to(const std::string& question, const std::string& peer_url) {
  const auto place = place_of(peer_url);
  if (!place) return std::nullopt;
  std::optional<std::string> reply;
  asio::io_context loop;
  asio::generic::stream_protocol::socket socket(loop);
  socket.async_connect(*place, [&](error_code error) {
    if (!error) asio::write(socket, asio::buffer(question), error);
    std::ignore = ::shutdown(socket.native_handle(), SHUT_WR);  // Or etcd may take 5 s to hang up.
    if (!error) asio::async_read(socket, asio::dynamic_buffer(reply.emplace(), max_answer), [](auto...) {});
  });
  loop.run_for(1s);
  return loop.stopped() ? reply : std::nullopt;
}

}  // namespace

Outcome<std::unique_ptr<RollCall>> RollCall::open(const Member& member, Standing standing) {
  const auto place = place_of(member.peer_url);
  if (!place) return net::failure(fmt::format("'{}' is no URL to listen at", member.peer_url));
  std::unique_ptr<RollCall> roll(new RollCall(member, std::move(standing)));
  try {
    roll->listener_ = {roll->thread_, *place};
  } catch (const boost::system::system_error& error) {
    return net::failure(fmt::format("cannot listen at {}: {}", member.peer_url, error.code().message()));
  }
  roll->accept();
  return roll;
}

RollCall::~RollCall() {
  thread_.stop();
  thread_.join();
}

void RollCall::accept() {
  listener_.async_accept([this](error_code error, Protocol::socket socket) {
    if (!error) answer(std::move(socket));
    accept();
  });
}

// The other members' etcd calls here too, and is hung up on.
void RollCall::answer(Protocol::socket socket) {
  const auto caller = std::make_shared<Protocol::socket>(std::move(socket));
  const auto question = std::make_shared<std::string>(question_size, '\0');
  asio::async_read(*caller, asio::buffer(*question), [=, this](error_code error, std::size_t) {
    if (error || !question->starts_with(greeting)) return;
    const std::string reply =
        encode(Answer{standing_, sign(member_.keys.front(), *question, member_.peer_url, standing_)});
    asio::write(*caller, asio::buffer(reply), error);
    for (std::size_t other = 0; other < member_.others.size(); ++other) {
      if (question->starts_with(greeting_of(member_.others[other]))) was_asked_by_.at(other) = true;
    }
  });
}

std::optional<Standing> RollCall::ask(const Member& asker, const std::string& peer_url) {
  const std::string question = new_question(asker.peer_url);
  const auto reply = reply_to(question, peer_url);
  const auto answer = reply ? decode<Answer>(*reply) : std::nullopt;
  const auto has_signed = [&](const net::Key& key) {
    return answer->signature == sign(key, question, peer_url, answer->standing);
  };
  if (!answer || std::ranges::none_of(asker.keys, has_signed)) return std::nullopt;
  return answer->standing;
}

// It asks in nobody's name, since it keeps no answer.
bool RollCall::finds_anybody(const std::string& peer_url) {
  return reply_to(new_question(""), peer_url).has_value();
}

}  // namespace vproc::guard
