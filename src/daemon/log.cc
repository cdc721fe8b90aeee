#include "daemon/log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace vproc {
namespace {

struct QuotedMessage final : spdlog::custom_flag_formatter {
  void format(const spdlog::details::log_msg& entry, const std::tm&, spdlog::memory_buf_t& out) override {
    const nlohmann::json message = std::string_view(entry.payload.data(), entry.payload.size());
    out.append(message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<QuotedMessage>(); }
};

}  // namespace

void open_log(const Config& config) {
  spdlog::set_default_logger(spdlog::stderr_logger_st(std::to_string(number_of(config.node))));
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<QuotedMessage>('*').set_pattern(
      config.logs_json ? R"({"time":"%Y-%m-%dT%H:%M:%S.%e%z","level":"%l","node":%n,"message":%*})"
                       : "%Y-%m-%d %H:%M:%S.%e %l: %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(config.log_level);
}

}  // namespace vproc
