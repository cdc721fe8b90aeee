#include "streams/own_appends.h"

#include <unistd.h>

#include <algorithm>

#include "base/callbacks.h"

namespace vproc::streams {
namespace {

constexpr std::size_t longest_append = 7 << 20;  // It must fit one of a client's requests.

// Empty while the file's server has not answered.
std::optional<OrErrno<FileStatus>> status_of(ClientDevices& devices, Channel channel) {
  const auto answer = devices.perform({.channel = channel, .operation = FileCall{FileCall::Kind::describe}});
  if (!answer) return std::nullopt;
  const auto status = decode<OpenFileStatus>(answer->data);
  if (answer->error != 0 || !status) return tl::unexpected(answer->error != 0 ? answer->error : EIO);
  return status->file;
}

}  // namespace

OwnAppends::Way OwnAppends::route(ClientDevices& devices, const Write& write, const Ask& ask) {
  if (const auto* asking = std::get_if<Asking>(&state_)) {
    if (const auto wait = weigh_answer(devices, write.channel, *asking)) return *wait;
  }
  auto* kept = std::get_if<Kept>(&state_);
  if (kept != nullptr && kept->has_asked) return go_by_keeper(devices, write, ask, *kept);
  if (!devices.appends(write.channel, write.opening)) {
    if (kept != nullptr) state_ = Unasked{};  // The next question makes the keeper find the size anew.
    return ByItself{};
  }
  if (kept != nullptr && has_left_gateway_) return appends::Appended{EIO};
  if (kept != nullptr) return go_by_keeper(devices, write, ask, *kept);

  const auto* permit = std::get_if<Permitted>(&state_);
  if (permit != nullptr && devices.now() < permit->until) return ByItself{};
  if (has_left_gateway_) return appends::Appended{EIO};
  return ask_for_permit(devices, write.channel, ask);
}

OwnAppends::Way OwnAppends::confirm(ClientDevices& devices, const Write& write, const Ask& ask) {
  if (!has_overrun_) {
    const auto* permit = std::get_if<Permitted>(&state_);
    has_overrun_ =
        permit != nullptr && devices.now() >= permit->until && devices.appends(write.channel, write.opening);
  }
  if (!has_overrun_) return ByItself{};
  if (has_left_gateway_) return appends::Appended{EIO};
  const auto* asking = std::get_if<Asking>(&state_);
  if (asking == nullptr) return ask_for_permit(devices, write.channel, ask);
  if (const auto wait = weigh_answer(devices, write.channel, *asking)) return *wait;
  has_overrun_ = false;
  return std::holds_alternative<Kept>(state_) ? Way(appends::Appended{EIO}) : ByItself{};
}

OwnAppends::Way OwnAppends::ask_for_permit(ClientDevices& devices, Channel channel, const Ask& ask) {
  const auto before = status_of(devices, channel);
  if (!before) return AwaitsDevice{};
  if (!*before) return appends::Appended{before->error()};
  const appends::AskPermit question{devices.inode_of_file(channel), life_,
                                    std::holds_alternative<Permitted>(state_), ++last_question_};
  state_ = Asking{**before, devices.now()};
  ask(question);
  return AwaitsGateway{};
}

std::optional<OwnAppends::Way> OwnAppends::weigh_answer(ClientDevices& devices, Channel channel,
                                                        const Asking& asking) {
  if (!asking.answer) return AwaitsGateway{};
  const std::vector<FileStatus>& logs = asking.answer->logs;
  const auto after = logs.empty() ? OrErrno<FileStatus>() : status_of(devices, channel);
  if (!after) return AwaitsDevice{};
  if (!*after) return appends::Appended{after->error()};
  const auto own = std::ranges::find_if(
      logs, [&](const FileStatus& log) { return log.falls_between(asking.before, **after); });
  if (own != logs.end()) {
    state_ = Kept{static_cast<std::uint32_t>(own - logs.begin())};
    return std::nullopt;
  }
  const Instant until = asking.answer->is_endless ? Instant::max() : asking.since + life_;
  // Over a slow link, a short permit would always have run out.
  life_ = std::clamp<Duration>(2 * (devices.now() - asking.since), appends::shortest_permit,
                               appends::longest_permit);
  state_ = Permitted{until};
  return std::nullopt;
}

// The seek leaves the offset, and this machine's idea of the size, as an append of its own would have.
OwnAppends::Way OwnAppends::go_by_keeper(ClientDevices& devices, const Write& write, const Ask& ask,
                                         Kept& kept) {
  if (!std::exchange(kept.has_asked, true))
    ask(appends::AskKeeper{kept.log, std::string(write.data.substr(0, longest_append)), write.size_limit});
  if (!kept.answer) return AwaitsGateway{};
  if (!devices.perform({.channel = write.channel, .operation = Seek{0, SEEK_END}, .opening = write.opening}))
    return AwaitsDevice{};
  kept.has_asked = false;
  return *std::exchange(kept.answer, std::nullopt);
}

// Nobody can tell whether a lost gateway had passed an append on.
void OwnAppends::on(const appends::News& news) {
  auto* asking = std::get_if<Asking>(&state_);
  auto* kept = std::get_if<Kept>(&state_);
  const bool is_appending = kept != nullptr && kept->has_asked;
  const Overloaded take{[&](const appends::Permit& permit) {
                          if (asking != nullptr && permit.question == last_question_) asking->answer = permit;
                        },
                        [&](const appends::Appended& appended) {
                          if (appended.error == ask_again) {
                            state_ = Unasked{};
                          } else if (is_appending) {
                            kept->answer = appended;
                          }
                        },
                        [&](const appends::NewGateway&) {
                          if (is_appending) kept->answer = kept->answer.value_or(appends::Appended{EIO});
                          if (kept == nullptr) state_ = Unasked{};
                        }};
  std::visit(take, news.what);
}

void OwnAppends::leave_gateway() {
  has_left_gateway_ = true;
  on({.what = appends::NewGateway{}});
}

}  // namespace vproc::streams
