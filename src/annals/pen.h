// The book as a daemon has it. A process of its own does the writing, so that a stalled file server can hold
// up neither the daemon nor its exit. That process exists only while some job's volume is open.
#pragma once

#include "agent/channel.h"
#include "base/errnos.h"
#include "base/lifetime.h"
#include "history/book.h"

namespace vproc::annals {

class Pen final : public history::Book {
 public:
  // The daemon executes its own binary under this name, and its main function must then call `run`.
  static constexpr std::string_view process_name = "vpd-history";
  [[noreturn]] static void run();

  Pen(boost::asio::io_context& loop, agent::Deliver deliver, std::string folder,
      const history::SealKey& secret, std::function<void(std::string_view)> complain);
  Pen(const Pen&) = delete;
  ~Pen();

  history::Shelfmark shelfmark() const override;
  void write(ViewNumber term, const history::Page& page, std::function<void(Outcome)> done) override;
  void rest() override;
  using Text = tl::expected<std::string, std::string>;
  void read(const history::Excerpt& wanted,
            std::function<void(Text)> done);  // One call at a time, as `write`.
  // The same. Nothing if the book has none, or cannot be read.
  void read_reckoning(const history::JobFacts& job,
                      std::function<void(std::optional<history::Reckoning>)> done);

 private:
  template <class Order>
  void ask(const Order& order, std::function<void(Text)> done);
  OrErrno<void> start();
  void finish(Text result) { std::exchange(done_, nullptr)(std::move(result)); }

  boost::asio::io_context& loop_;
  agent::Deliver deliver_;
  std::string folder_;
  history::SealKey secret_;
  mutable std::optional<history::SealKey> public_key_;  // Most nodes never need it.
  std::function<void(std::string_view)> complain_;
  std::shared_ptr<agent::Channel> channel_;
  os::Fd process_;
  std::function<void(Text)> done_;
  std::chrono::steady_clock::time_point next_complaint_;
  Lifetime lifetime_;
};

}  // namespace vproc::annals
