#include "keeper/link.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "os/lifeline.h"
#include "os/readiness.h"

namespace vproc::keeper {

Link::Link(boost::asio::io_context& loop, Deliver deliver, os::Fd socket, os::Fd pidfd, int lifeline)
    : deliver_(std::move(deliver)),
      socket_(loop, socket.release()),
      pidfd_(std::move(pidfd)),
      lifeline_(lifeline) {}

bool Link::await_greeting(std::chrono::steady_clock::time_point limit) {
  pollfd news{socket_.native_handle(), POLLIN, 0};
  const Duration left = std::max(limit - std::chrono::steady_clock::now(), Duration());
  if (poll(&news, 1, static_cast<int>(left / 1ms)) == 1) receive();
  return report_.booking.has_value();
}

// The next report is read only when this one has been dealt with, so a node with no lease piles none up.
void Link::listen() {
  os::when_ready(socket_, socket_.wait_read, lifetime_, [this] {
    deliver_(lifetime_.guard([this] {
      receive();
      if (!is_lost_) listen();
      if (is_unsent_) send();
      const std::function<void()> tell_news = on_news;
      tell_news();
    }));
  });
}

void Link::receive() {
  std::optional<Report> latest = stored::read<Report>(os::receive_parcel(socket_.native_handle()).bytes);
  is_lost_ = !latest;
  if (is_lost_) {
    kill_keeper();
    if (has_lent_lifeline_) os::Lifeline::remove_holder(lifeline_);  // Its frame has gone with it.
    return;
  }
  if (!latest->booking) latest->booking = std::move(report_.booking);
  if (latest->output && latest->output->number == order.output_taken) latest->output.reset();
  if (!latest->output) latest->output = std::move(report_.output);
  if (latest->question && latest->question->number == order.question_answered) latest->question.reset();
  report_ = std::move(*latest);
}

// An order for which there is no room goes with the next, or after the next report.
void Link::send() {
  if (is_lost_) return;
  if (!is_unsent_) ++order.serial;
  const std::span lifeline(&lifeline_, has_lent_lifeline_ ? 0 : 1);
  if (!has_lent_lifeline_) os::Lifeline::add_holder(lifeline_);
  is_unsent_ = !os::send_parcel(socket_.native_handle(), stored::write(order), lifeline);
  if (is_unsent_ && !has_lent_lifeline_) os::Lifeline::remove_holder(lifeline_);
  if (is_unsent_) return;
  has_lent_lifeline_ = true;
  order.signals.clear();
  order.answer = {};
}

void Link::kill_keeper() const { syscall(SYS_pidfd_send_signal, pidfd_.get(), SIGKILL, nullptr, 0); }

void Link::take_output() {
  order.output_taken = std::exchange(report_.output, std::nullopt)->number;
  send();
}

void Link::answer(Answer answer) {
  order.answer = std::move(answer);
  order.question_answered = std::exchange(report_.question, std::nullopt)->number;
  send();
}

}  // namespace vproc::keeper
