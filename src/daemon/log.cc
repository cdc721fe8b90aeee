#include "daemon/log.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

namespace vproc {
namespace {

struct QuotedMessage final : spdlog::custom_flag_formatter {
  void format(const spdlog::details::log_msg& entry, const std::tm&, spdlog::memory_buf_t& out) override {
    const nlohmann::json message = std::string_view(entry.payload.data(), entry.payload.size());
    out.append(message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<QuotedMessage>(); }
};

// Whatever takes the log may stall, and the daemon must go on with its heartbeats. So a thread does the
// writing. It lasts only while there are lines, since a machine may have a thousand daemons.
class Backlog : public std::enable_shared_from_this<Backlog> {
 public:
  // False if there is no room.
  bool add(std::string_view line) {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() >= most_bytes) return false;
    waiting_ += line;
    if (!has_writer_) start_writer();
    return true;
  }

  // Waits until all is written, unless the log has stalled.
  void drain() {
    std::unique_lock lock(mutex_);
    if (is_stalled_) return;
    is_stalled_ = !written_.wait_for(lock, patience, [this] { return !has_writer_; });
  }

 private:
  static constexpr std::size_t most_bytes = 1 << 20;
  static constexpr Duration patience = 2s;

  // The thread starts with every signal blocked, since signals are for the loop's thread.
  void start_writer() {
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    try {
      std::thread([self = shared_from_this()] { self->write_all(); }).detach();
      has_writer_ = true;
    } catch (const std::system_error&) {
      write_out(std::exchange(waiting_, {}));  // A machine without threads is when the log is needed most.
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  void write_all() {
    std::unique_lock lock(mutex_);
    while (!waiting_.empty()) {
      const std::string lines = std::exchange(waiting_, {});
      lock.unlock();
      write_out(lines);
      lock.lock();
    }
    has_writer_ = is_stalled_ = false;
    written_.notify_all();
  }

  static void write_out(std::string_view bytes) {
    while (!bytes.empty()) {
      const ssize_t size = ::write(STDERR_FILENO, bytes.data(), bytes.size());
      if (size < 0 && errno != EINTR) return;
      if (size > 0) bytes.remove_prefix(size);
    }
  }

  std::mutex mutex_;
  std::condition_variable written_;
  std::string waiting_;
  bool has_writer_ = false;
  bool is_stalled_ = false;
};

class StderrSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  ~StderrSink() override { backlog_->drain(); }

 private:
  void sink_it_(const spdlog::details::log_msg& entry) override {
    if (dropped_ != 0) {
      const std::string text = fmt::format("{} lines were dropped, because the log had stalled", dropped_);
      if (add({entry.logger_name, spdlog::level::warn, text})) dropped_ = 0;
    }
    if (!add(entry)) ++dropped_;
    if (entry.level == spdlog::level::critical) backlog_->drain();  // These are the daemon's last words.
  }
  void flush_() override { backlog_->drain(); }

  bool add(const spdlog::details::log_msg& entry) {
    spdlog::memory_buf_t line;
    formatter_->format(entry, line);
    return backlog_->add({line.data(), line.size()});
  }

  std::shared_ptr<Backlog> backlog_ = std::make_shared<Backlog>();
  std::size_t dropped_ = 0;
};

}  // namespace

void open_log(const Config& config) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(std::to_string(number_of(config.node)),
                                                              std::make_shared<StderrSink>()));
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<QuotedMessage>('*').set_pattern(
      config.logs_json ? R"({"time":"%Y-%m-%dT%H:%M:%S.%e%z","level":"%l","node":%n,"message":%*})"
                       : "%Y-%m-%d %H:%M:%S.%e %l: %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(config.log_level);
}

}  // namespace vproc
