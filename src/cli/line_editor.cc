#include "cli/line_editor.h"

#include <histedit.h>
#include <termios.h>

#include <clocale>
#include <cstdlib>
#include <cwchar>
#include <regex>
#include <sstream>

namespace vproc::cli {
namespace {

constexpr int history_size = 1000;
constexpr std::size_t max_prompt = 1024, max_line = 4096;
constexpr char zero_width = '\1';

std::string history_path() {
  if (const char* named = std::getenv("VP_HISTORY")) return named;
  const char* home = std::getenv("HOME");
  return home != nullptr ? std::string(home) + "/.vp_history" : "";
}

// Colours take no room on the screen, and libedit must be told so.
std::string mark_colours(const std::string& prompt) {
  static const std::regex colours("(\033\\[[0-9;]*m)+");
  return std::regex_replace(prompt, colours, std::string{zero_width} + "$&" + zero_width);
}

}  // namespace

struct LineEditor::Libedit {
  explicit Libedit(LineEditor& editor) : owner(editor) {
    std::setlocale(LC_CTYPE, "");
    line = el_init("vp", stdin, stderr, stderr);
    history(past, &event, H_SETSIZE, history_size);
    history(past, &event, H_SETUNIQUE, 1);
    history(past, &event, H_LOAD, path.c_str());
    el_set(line, EL_CLIENTDATA, this);
    el_set(line, EL_EDITOR, "emacs");
    el_set(line, EL_HIST, history, past);
    el_set(line, EL_BIND, "^R", "em-inc-search-prev", nullptr);
    el_set(line, EL_BIND, "^W", "ed-delete-prev-word", nullptr);
    el_set(line, EL_BIND, "\033[3~", "ed-delete-next-char", nullptr);
    el_set(line, EL_SETTY, "-d", "-inlcr", nullptr);  // Or lines typed ahead would end in CR.
    el_set(line, EL_PROMPT_ESC, give_prompt, zero_width);
    el_set(line, EL_GETCFN, give_key);
    el_source(line, nullptr);
  }
  ~Libedit() {
    history(past, &event, H_SAVE, path.c_str());
    el_end(line);
    history_end(past);
  }

  static Libedit& of(EditLine* line) {
    void* self = nullptr;
    el_get(line, EL_CLIENTDATA, &self);
    return *static_cast<Libedit*>(self);
  }
  static char* give_prompt(EditLine* line) { return of(line).prompt.data(); }
  static int give_key(EditLine* line, wchar_t* key) {
    const auto pressed = of(line).owner.await_key();
    *key = pressed.value_or(L'\0');
    return pressed ? 1 : 0;
  }

  LineEditor& owner;
  EditLine* line = nullptr;
  History* past = history_init();
  HistEvent event{};
  std::string path = history_path();
  std::string prompt;
};

LineEditor::LineEditor(boost::asio::io_context& loop, Hooks hooks)
    : StandardDevices(loop,
                      [this] {
                        may_have_key_ = true;
                        hooks_.on_ready();
                      }),
      hooks_(std::move(hooks)) {}

LineEditor::~LineEditor() = default;

bool LineEditor::can_edit(Channel channel) {
  if (channel != Channel::input || !hooks_.shell_is_reading() || !is_terminal(Channel::input) ||
      !is_terminal(Channel::error)) {
    return false;
  }
  return (modes().local & (ICANON | ECHO)) == (ICANON | ECHO);
}

OrErrno<std::string> LineEditor::read(Channel channel, std::size_t limit, Until until) {
  if (state_ == State::idle && can_edit(channel)) {
    // A whole line that was typed ahead has been echoed already, and needs no editing.
    auto ahead = StandardDevices::read(channel, max_line, Until::any);
    if (ahead) enter(std::move(*ahead));
    if (!ahead && ahead.error() != EAGAIN) return ahead;
    if (!ahead) state_ = State::wanted;
  }
  if (state_ == State::idle) return StandardDevices::read(channel, limit, until);
  if (state_ != State::entered) return tl::unexpected(EAGAIN);

  // As from any terminal, a read gives one line, though several may have been pasted at once.
  std::string taken = line_.substr(0, std::min(limit - 1, line_.find('\n')) + 1);
  line_.erase(0, taken.size());
  if (line_.empty()) state_ = State::idle;
  return taken;
}

OrErrno<std::size_t> LineEditor::write(Channel channel, std::string_view data) {
  const auto written = StandardDevices::write(channel, data);
  if (!written || !is_terminal(channel)) return written;
  data = data.substr(0, *written);
  const std::size_t newline = data.find_last_of("\r\n");
  if (newline != std::string_view::npos) prompt_.clear();
  if (prompt_.size() + data.size() - (newline + 1) <= max_prompt) prompt_ += data.substr(newline + 1);
  return written;
}

void LineEditor::edit_line() {
  if (!libedit_) libedit_ = std::make_unique<Libedit>(*this);
  state_ = State::editing;
  libedit_->prompt = mark_colours(std::exchange(prompt_, {}));
  std::fputc('\r', stderr);  // libedit draws the prompt again, over the shell's.
  int count = 0;
  const char* line = el_gets(libedit_->line, &count);
  if (state_ == State::cancelled) {
    state_ = State::idle;
  } else {
    enter(line != nullptr ? line : "");
  }
  hooks_.on_ready();
}

void LineEditor::enter(std::string line) {
  if (!libedit_) libedit_ = std::make_unique<Libedit>(*this);
  std::istringstream lines(line);
  for (std::string one; std::getline(lines, one);) {
    if (one.find_first_not_of(" \t") != std::string::npos)
      history(libedit_->past, &libedit_->event, H_ENTER, one.c_str());
  }
  prompt_.clear();
  line_ = std::move(line);
  state_ = State::entered;
}

void LineEditor::cancel_line() {
  line_.clear();
  state_ = state_ == State::editing || state_ == State::cancelled ? State::cancelled : State::idle;
}

void LineEditor::resize() {
  if (libedit_) el_resize(libedit_->line);
}

// One byte at a time, so that what follows the line is left for whoever reads next.
std::optional<wchar_t> LineEditor::await_key() {
  std::mbstate_t partial{};
  for (may_have_key_ = true;;) {
    if (!hooks_.shell_is_reading()) cancel_line();
    if (state_ != State::editing) return std::nullopt;
    if (!may_have_key_) {
      hooks_.wait();
      continue;
    }
    const auto byte = StandardDevices::read(Channel::input, 1, Until::any);
    may_have_key_ = byte || byte.error() != EAGAIN;
    if (!may_have_key_) continue;
    if (!byte || byte->empty()) return std::nullopt;
    wchar_t key = 0;
    const auto decoded = static_cast<std::ptrdiff_t>(std::mbrtowc(&key, byte->data(), 1, &partial));
    // A Ctrl-D that was typed just before the terminal left canonical mode is stored as a NUL.
    if (decoded >= 0) return key == L'\0' ? L'\4' : key;
    if (decoded == -1) partial = {};
  }
}

}  // namespace vproc::cli
