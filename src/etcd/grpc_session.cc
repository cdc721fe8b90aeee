#include "etcd/grpc_session.h"

#include <nghttp2/nghttp2.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/invariant.h"

namespace vproc::etcd {
namespace {

constexpr std::size_t max_answer = 256 << 20;
constexpr std::size_t max_complaint = 200;

// Before each message: a byte that is 0 if it is not compressed, and four of length.
constexpr std::size_t prefix_size = 5;

std::string prefix_for(std::size_t length) {
  std::array<unsigned char, prefix_size> prefix{};
  boost::endian::store_big_u32(&prefix[1], static_cast<std::uint32_t>(length));
  return {prefix.begin(), prefix.end()};
}

std::string_view text(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nghttp2 only copies these.
nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view each) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(each.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace

struct GrpcSession::Callbacks {
  static Exchange* find(void* self, std::int32_t stream) {
    auto& exchanges = static_cast<GrpcSession*>(self)->exchanges_;
    const auto found = exchanges.find(stream);
    return found != exchanges.end() ? &found->second : nullptr;
  }

  static ssize_t fill_request(nghttp2_session*, std::int32_t stream, std::uint8_t* space, std::size_t size,
                              std::uint32_t* flags, nghttp2_data_source*, void* self) {
    Exchange* exchange = find(self, stream);
    if (exchange == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    const std::size_t copied = exchange->request.copy(reinterpret_cast<char*>(space), size, exchange->sent);
    exchange->sent += copied;
    if (exchange->sent == exchange->request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(copied);
  }

  static int on_header(nghttp2_session*, const nghttp2_frame* frame, const std::uint8_t* name,
                       std::size_t name_size, const std::uint8_t* value, std::size_t value_size, std::uint8_t,
                       void* self) {
    Exchange* exchange = find(self, frame->hd.stream_id);
    if (exchange == nullptr) return 0;
    const std::string_view given = text(value, value_size).substr(0, max_complaint);
    if (text(name, name_size) == "grpc-status") exchange->status = given;
    if (text(name, name_size) == "grpc-message") exchange->complaint = given;
    return 0;
  }

  static int on_data(nghttp2_session*, std::uint8_t, std::int32_t stream, const std::uint8_t* bytes,
                     std::size_t size, void* self) {
    Exchange* exchange = find(self, stream);
    if (exchange == nullptr) return 0;
    if (exchange->answer.size() + size > max_answer) return NGHTTP2_ERR_CALLBACK_FAILURE;
    exchange->answer += text(bytes, size);
    return 0;
  }

  static int on_close(nghttp2_session*, std::int32_t stream, std::uint32_t, void* self) {
    GrpcSession& session = *static_cast<GrpcSession*>(self);
    if (auto ended = session.exchanges_.extract(stream))
      session.outcomes_.emplace_back(stream, conclude(std::move(ended.mapped())));
    return 0;
  }

  static Outcome conclude(Exchange ended) {
    if (ended.status.empty())
      return tl::unexpected<std::string>("the call was cut short, or this is no gRPC server");
    if (ended.status != "0")
      return tl::unexpected(fmt::format("error {}, {}", ended.status, ended.complaint));
    if (ended.answer.size() < prefix_size ||
        !ended.answer.starts_with(prefix_for(ended.answer.size() - prefix_size))) {
      return tl::unexpected<std::string>("a damaged answer");
    }
    return std::move(ended.answer.erase(0, prefix_size));
  }

  static nghttp2_session* open(GrpcSession& self) {
    nghttp2_session_callbacks* callbacks = nullptr;
    INVARIANT(nghttp2_session_callbacks_new(&callbacks) == 0, "out of memory");
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
    nghttp2_session* session = nullptr;
    INVARIANT(nghttp2_session_client_new(&session, callbacks, &self) == 0, "out of memory");
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

GrpcSession::GrpcSession(std::string scheme, std::string authority)
    : scheme_(std::move(scheme)),
      authority_(std::move(authority)),
      session_(Callbacks::open(*this), nghttp2_session_del) {
  // We want all of an answer anyway, so the server need never wait for leave to send more.
  const std::array<nghttp2_settings_entry, 2> settings{
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, max_answer}}};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, max_answer);
}

bool GrpcSession::takes_calls() const { return nghttp2_session_check_request_allowed(session_.get()) != 0; }

StreamId GrpcSession::call(const Request& request) {
  const std::array headers{header(":method", "POST"),
                           header(":scheme", scheme_),
                           header(":authority", authority_),
                           header(":path", request.method),
                           header("content-type", "application/grpc"),
                           header("te", "trailers")};
  const nghttp2_data_provider body{.read_callback = Callbacks::fill_request};
  const StreamId stream =
      nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body, nullptr);
  if (stream < 0) {
    outcomes_.emplace_back(stream, tl::unexpected<std::string>(nghttp2_strerror(stream)));
  } else {
    exchanges_[stream] = {prefix_for(request.body.size()) + request.body};
  }
  return stream;
}

void GrpcSession::cancel(StreamId stream) {
  if (exchanges_.erase(stream) != 0)
    nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, stream, NGHTTP2_CANCEL);
}

std::optional<std::pair<StreamId, Outcome>> GrpcSession::take_outcome() {
  if (outcomes_.empty()) return std::nullopt;
  std::pair<StreamId, Outcome> first = std::move(outcomes_.front());
  outcomes_.pop_front();
  return first;
}

std::string GrpcSession::take_output() {
  std::string output;
  const std::uint8_t* bytes = nullptr;
  for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_.get(), &bytes)) > 0;)
    output += text(bytes, static_cast<std::size_t>(size));
  return output;
}

tl::expected<void, std::string> GrpcSession::receive(std::string_view bytes) {
  const ssize_t taken = nghttp2_session_mem_recv(
      session_.get(), reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
  if (taken < 0) return tl::unexpected<std::string>(nghttp2_strerror(static_cast<int>(taken)));
  if (nghttp2_session_want_read(session_.get()) == 0)
    return tl::unexpected<std::string>("it has gone away, or speaks no HTTP/2");
  return {};
}

}  // namespace vproc::etcd
