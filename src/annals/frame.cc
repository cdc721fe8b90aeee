#include "annals/frame.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <array>
#include <ctime>
#include <nlohmann/json.hpp>
#include <span>
#include <sstream>
#include <variant>

#include "annals/json_text.h"
#include "base/callbacks.h"
#include "base/numbers.h"
#include "room/shares.h"

namespace vproc::annals {
namespace {

using Json = nlohmann::ordered_json;

struct Field {
  std::string_view name;
  std::variant<std::string Frame::*, std::uint64_t Frame::*, std::optional<std::uint64_t> Frame::*,
               double Frame::*, bool Frame::*, FrameState Frame::*>
      member;
};

// clang-format off
constexpr auto fields = std::to_array<Field>({
    {"job", &Frame::job}, {"uid", &Frame::uid}, {"user", &Frame::user}, {"account", &Frame::account},
    {"pid", &Frame::pid}, {"name", &Frame::name}, {"attempt", &Frame::attempt}, {"state", &Frame::state},
    {"node", &Frame::node}, {"machine", &Frame::machine},
    {"queued", &Frame::queued}, {"started", &Frame::started}, {"ended", &Frame::ended},
    {"seconds", &Frame::seconds}, {"status", &Frame::status}, {"reason", &Frame::reason},
    {"exact", &Frame::exact}, {"cores", &Frame::cores}, {"memory", &Frame::memory},
    {"peak_memory", &Frame::peak_memory}, {"cpu_seconds", &Frame::cpu_seconds},
    {"log", &Frame::log}, {"command", &Frame::command}, {"written_off", &Frame::written_off},
    {"parked", &Frame::parked}, {"lingered", &Frame::lingered}, {"need", &Frame::need},
    {"digest", &Frame::digest}, {"frames", &Frame::frames}, {"output", &Frame::output}});
// clang-format on
constexpr std::size_t optional_fields = 7;  // The last. A line has them only if they are set.

// A line has these only for what is not UTF-8. Each follows the field that it replaces.
struct SpeltInHex {
  std::string_view name;
  std::string Frame::*member;
};
constexpr auto spelt_in_hex =
    std::to_array<SpeltInHex>({{"log_hex", &Frame::log}, {"name_hex", &Frame::name}});

// Fills a Frame as the line is scanned, which is several times quicker than to build a tree. It skips the
// fields that it does not know.
class Filler {
 public:
  Frame frame;

  bool key(const std::string& name) {
    const auto* const spelt = std::ranges::find(spelt_in_hex, name, &SpeltInHex::name);
    in_hex_ = spelt != spelt_in_hex.end() && depth_ == 1 ? spelt->member : nullptr;
    const Field* next = field_ != fields.end() ? field_ + 1 : fields.begin();
    field_ =
        next != fields.end() && next->name == name ? next : std::ranges::find(fields, name, &Field::name);
    return true;
  }
  bool null() { return depth_ > 0; }
  bool boolean(bool value) { return set<bool>(value); }
  bool number_unsigned(std::uint64_t value) {
    return set<std::uint64_t>(value) || set<std::optional<std::uint64_t>>(value) ||
           set<double>(static_cast<double>(value));
  }
  bool number_integer(std::int64_t /*value*/) { return is_skipping(); }
  bool number_float(double value, const std::string& /*text*/) { return set<double>(value); }
  bool string(const std::string& value) {
    if (in_hex_ != nullptr) frame.*in_hex_ = absl::HexStringToBytes(value);
    if (set<std::string>(value)) return true;
    const std::optional<FrameState> state = frame_state_named(value);
    return state && set(*state);
  }
  bool binary(const Json::binary_t& /*value*/) { return is_skipping(); }
  bool start_object(std::size_t /*size*/) { return ++depth_ > 0; }
  bool end_object() { return --depth_ >= 0; }
  bool start_array(std::size_t /*size*/) { return ++depth_ > 1; }
  bool end_array() { return --depth_ > 0; }
  static bool parse_error(std::size_t /*at*/, const std::string& /*token*/,
                          const Json::exception& /*error*/) {
    return false;
  }

 private:
  bool is_skipping() const { return field_ == fields.end() || depth_ != 1; }
  template <class Type>
  bool set(const Type& value) {
    if (is_skipping()) return true;
    const auto* member = std::get_if<Type Frame::*>(&field_->member);
    if (member != nullptr) frame.** member = value;
    return member != nullptr;
  }

  const Field* field_ = fields.end();
  int depth_ = 0;
  std::string Frame::*in_hex_ = nullptr;
};

FrameState state_of(const Attempt& attempt) {
  using enum FrameState;
  if (attempt.kind != Attempt::Kind::attempt)
    return attempt.kind == Attempt::Kind::enrolled ? enrolled : reused;
  if (attempt.is_skipped && attempt.status == Status::exited(0)) return skipped;
  if (attempt.status) return attempt.status == Status::exited(0) ? done : failed;
  return attempt.started && !attempt.is_away ? running : queued;
}

}  // namespace

std::optional<FrameState> frame_state_named(std::string_view name) {
  const auto* const found = std::ranges::find(frame_state_names, name);
  if (found == frame_state_names.end()) return std::nullopt;
  return static_cast<FrameState>(found - frame_state_names.begin());
}

Frame Frame::of(const history::JobFacts& job, std::string_view user, const Attempt& attempt) {
  const NeedFacts& need = attempt.need;
  Frame frame{.job = job.id.number,
              .uid = static_cast<std::uint64_t>(job.uid),
              .user = std::string(user),
              .account = std::string(room::account_name(job.account)),
              .pid = attempt.pid,
              .name = need.name,
              .attempt = need.attempt,
              .state = state_of(attempt),
              .machine = attempt.machine,
              .queued = text_of(need.queued),
              .started = attempt.started ? text_of(*attempt.started) : "",
              .seconds = std::chrono::duration<double>(attempt.lasted).count(),
              .exact = !attempt.is_presumed,
              .cores = need.cores,
              .peak_memory = attempt.peak_memory,
              .cpu_seconds = static_cast<double>(attempt.cpu_us) / 1e6,
              .log = need.log,
              .command = attempt.command,
              .written_off = attempt.is_written_off,
              .lingered = std::chrono::duration<double>(attempt.lingered).count(),
              .need = need.origin != Pid() ? text_of(need.origin) : "",
              .digest = need.digest,
              .output = need.output};
  if (need.frames && need.frames->last != need.frames->first)
    frame.frames = static_cast<std::uint64_t>(need.frames->last - need.frames->first) + 1;
  if (attempt.node != no_node) frame.node = number_of(attempt.node);
  if (need.memory != 0) frame.memory = need.memory;
  for (const auto& [from, to] : attempt.parkings)
    frame.parked += fmt::format("{}{}/{}", frame.parked.empty() ? "" : " ", text_of(from), text_of(to));
  if (!attempt.status || attempt.kind == Attempt::Kind::enrolled) return frame;
  frame.ended = text_of(attempt.as_of);
  frame.status = attempt.status->shell_code();
  frame.reason = attempt.status->reason();
  return frame;
}

std::optional<Frame> Frame::parse(std::string_view line) {
  Filler filler;
  if (!Json::sax_parse(line, &filler) || filler.frame.pid == 0) return std::nullopt;
  return std::move(filler.frame);
}

std::string Frame::line() const {
  std::string line;
  const Overloaded append{
      [&](const std::string& text) {
        if (text.empty()) line += "null";
        if (!text.empty()) append_json_string(line, text);
      },
      [&](const std::optional<std::uint64_t>& number) { line += number ? fmt::to_string(*number) : "null"; },
      [&](FrameState value) { append_json_string(line, name_of(value)); },
      [&](bool flag) { line += flag ? "true" : "false"; },
      [&](const auto& value) { line += fmt::to_string(value); }};
  const auto append_field = [&](const Field& field) {
    line.append(line.empty() ? "{\"" : ",\"").append(field.name).append("\":");
    std::visit([&](auto member) { append(this->*member); }, field.member);
  };
  static const Frame blank;
  std::ranges::for_each(std::span(fields).first(fields.size() - optional_fields), append_field);
  for (const Field& field : std::span(fields).last(optional_fields)) {
    if (std::visit([&](auto member) { return this->*member != blank.*member; }, field.member))
      append_field(field);
  }
  for (const auto& [key, member] : spelt_in_hex) {
    if (const std::string hex = hex_unless_utf8(this->*member); !hex.empty())
      line += fmt::format(R"(,"{}":"{}")", key, hex);
  }
  return line + "}\n";
}

Standing Frame::standing() const {
  if (state == FrameState::enrolled) return Standing::enrolled;
  if (state == FrameState::reused) return Standing::reused;
  static const std::string lost = Status::node_failure().reason();
  return standing_of({status.has_value(), reason == lost, !exact, written_off, lingered != 0});
}

WallTime Frame::parked_before(WallTime time) const {
  const auto at_latest = [time](const std::string& text) {
    return std::min(time_in(text).value_or(time), time);
  };
  WallTime sum{};
  std::istringstream spans(parked);
  for (std::string from, to; std::getline(spans, from, '/') && std::getline(spans, to, ' ');)
    sum += at_latest(to) - at_latest(from);
  return sum;
}

std::string text_of(Pid origin) { return fmt::format("{}.{}", origin.number, origin.birth); }

std::string text_of(WallTime time) {
  thread_local std::pair<WallTime, std::string> last;  // A shot's frames are queued many at a time.
  if (last.second.empty() || last.first != time)
    last = {time, fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::time_t{time / 1s}), time.count() % 1000)};
  return last.second;
}

std::optional<WallTime> time_in(const std::string& text) {
  std::tm parts{};
  const char* rest = ::strptime(text.c_str(), "%FT%T.", &parts);
  const auto milliseconds =
      parse_number<std::uint32_t>(std::string_view(rest != nullptr ? rest : "").substr(0, 3));
  if (!milliseconds) return std::nullopt;
  return ::timegm(&parts) * 1s + WallTime(*milliseconds);
}

std::string line_of(const history::JobFacts& job, const history::Reckoning& reckoning) {
  Json json{{"job", job.id.number},
            {"name", reckoning.name},
            {"attempts", reckoning.attempts},
            {"in_doubt", reckoning.is_in_doubt},
            {"lost_witnesses", reckoning.lost_witnesses}};
  if (reckoning.ended) json["ended"] = text_of(*reckoning.ended);
  if (reckoning.status) json["status"] = *reckoning.status;
  if (const auto& earlier = reckoning.forerunner)
    json["after"] = {
        {"job", earlier->job}, {"started", text_of(earlier->started)}, {"ended", text_of(earlier->ended)}};
  std::string line;
  append_without_control_codes(line, json.dump(-1, ' ', false, Json::error_handler_t::replace));
  return line + '\n';
}

std::optional<history::Reckoning> reckoning_in(std::string_view line) {
  try {
    const Json json = Json::parse(line);
    history::Reckoning reckoning{json.at("name"), json.at("attempts"), json.at("in_doubt"),
                                 json.at("lost_witnesses")};
    if (json.contains("ended")) reckoning.ended = time_in(json.at("ended"));
    if (json.contains("status")) reckoning.status = json.at("status").get<int>();
    if (!json.contains("after")) return reckoning;
    const Json& earlier = json.at("after");
    const auto time = [&](const char* name) { return time_in(earlier.at(name)).value_or(WallTime()); };
    reckoning.forerunner = {earlier.at("job"), time("started"), time("ended")};
    return reckoning;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

}  // namespace vproc::annals
