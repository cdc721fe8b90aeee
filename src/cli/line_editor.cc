#include "cli/line_editor.h"

#include <histedit.h>
#include <langinfo.h>
#include <termios.h>

#include <clocale>
#include <cstdlib>
#include <cwchar>
#include <cwctype>
#include <filesystem>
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

// libedit drops the bytes that its locale cannot print, so lines are edited only in UTF-8.
bool has_utf8() {
  static const bool has = [] {
    const char* chosen = std::setlocale(LC_CTYPE, "");
    if (chosen == nullptr || std::string_view(chosen) == "C") std::setlocale(LC_CTYPE, "C.UTF-8");
    return std::string_view(nl_langinfo(CODESET)) == "UTF-8";
  }();
  return has;
}

// A byte that libedit would drop even so is given to it as a character of this block, which is for private
// use.
constexpr wchar_t stand_ins = 0xf700;

std::string without_stand_ins(std::string_view line) {
  std::string bytes;
  for (std::size_t at = 0; at < line.size(); ++at) {
    wchar_t key = 0;
    std::mbstate_t fresh{};
    const bool stands_in =
        std::mbrtowc(&key, &line[at], line.size() - at, &fresh) == 3 && (key & ~0xff) == stand_ins;
    bytes += stands_in ? static_cast<char>(key) : line[at];
    if (stands_in) at += 2;
  }
  return bytes;
}

// Colours take no room on the screen, and libedit must be told so.
std::string mark_colours(const std::string& prompt) {
  static const std::regex colours("(\033\\[[0-9;]*m)+");
  return std::regex_replace(prompt, colours, std::string{zero_width} + "$&" + zero_width);
}

}  // namespace

struct LineEditor::Libedit {
  explicit Libedit(LineEditor& editor) : owner(editor) {
    line = el_init("vp", stdin, stderr, stderr);
    history(past, &event, H_SETSIZE, history_size);
    history(past, &event, H_SETUNIQUE, 1);
    if (!load_history()) path.clear();
    el_set(line, EL_CLIENTDATA, this);
    el_set(line, EL_EDITOR, "emacs");
    el_set(line, EL_HIST, history, past);
    el_set(line, EL_BIND, "^I", "ed-insert", nullptr);
    el_set(line, EL_BIND, "^R", "em-inc-search-prev", nullptr);
    el_set(line, EL_BIND, "^W", "ed-delete-prev-word", nullptr);
    el_set(line, EL_BIND, "\033[3~", "ed-delete-next-char", nullptr);
    el_set(line, EL_SETTY, "-d", "-inlcr", nullptr);  // Or lines typed ahead would end in CR.
    el_set(line, EL_PROMPT_ESC, give_prompt, zero_width);
    el_set(line, EL_GETCFN, give_key);
    el_source(line, nullptr);
  }
  ~Libedit() {
    if (!path.empty()) history(past, &event, H_SAVE, path.c_str());
    el_end(line);
    history_end(past);
  }

  // False if the file is not ours to replace. Saving would empty it, and change its mode.
  bool load_history() {
    std::error_code error;
    const auto type = std::filesystem::status(path, error).type();
    if (type != std::filesystem::file_type::regular) return type == std::filesystem::file_type::not_found;
    return std::filesystem::is_empty(path, error) || history(past, &event, H_LOAD, path.c_str()) >= 0;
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
  return has_utf8() && (modes().local & (ICANON | ECHO)) == (ICANON | ECHO);
}

OrErrno<std::string> LineEditor::read(Channel channel, std::size_t limit, Until until) {
  if (state_ == State::idle && ahead_.empty() && can_edit(channel)) {
    auto ahead = StandardDevices::read(channel, max_line, Until::any);
    if (!ahead && ahead.error() != EAGAIN) return ahead;
    if (ahead && ahead->empty()) return ahead;
    ahead_ = ahead.value_or("");
    if (!ahead) state_ = State::wanted;
  }
  if (state_ == State::idle && !ahead_.empty()) take_line_ahead(channel);
  if (state_ == State::idle) return StandardDevices::read(channel, limit, until);
  if (state_ != State::entered) return tl::unexpected(EAGAIN);

  // As from any terminal, a read gives one line, though libedit's may have several.
  std::string taken = line_.substr(0, std::min(limit - 1, line_.find('\n')) + 1);
  line_.erase(0, taken.size());
  if (line_.empty()) state_ = State::idle;
  return taken;
}

// What came while libedit had the terminal has been neither echoed nor edited, and may end in half a line.
void LineEditor::take_line_ahead(Channel channel) {
  constexpr std::string_view erasers = "\b\x7f\x15\x17";  // Backspace, Ctrl-U and Ctrl-W.
  std::string line = ahead_.substr(0, std::min(ahead_.size() - 1, ahead_.find('\n')) + 1);
  ahead_.erase(0, line.size());
  const bool is_finished = line.ends_with('\n') && line.find_first_of(erasers) == line.npos;
  if (is_finished || !can_edit(channel)) return enter(std::move(line));
  undecoded_ += line;
  state_ = State::wanted;
}

OrErrno<bool> LineEditor::probe(Channel channel) {
  const bool has_input = state_ == State::entered || (state_ == State::idle && !ahead_.empty());
  if (has_input && is_terminal(channel)) return false;
  return StandardDevices::probe(channel);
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

void LineEditor::discard_typing() {
  discard_lines_ahead();
  StandardDevices::discard_typing();
}

void LineEditor::edit_line() {
  if (!libedit_) libedit_ = std::make_unique<Libedit>(*this);
  state_ = State::editing;
  libedit_->prompt = mark_colours(std::exchange(prompt_, {}));
  std::fputc('\r', stderr);  // libedit draws the prompt again, over the shell's.
  int count = 0;
  const char* line = el_gets(libedit_->line, &count);
  ahead_.insert(0, std::exchange(undecoded_, {}));
  if (state_ == State::cancelled) {
    state_ = State::idle;
  } else {
    enter(without_stand_ins(line != nullptr ? line : ""));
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
  undecoded_.clear();
  state_ = state_ == State::editing || state_ == State::cancelled ? State::cancelled : State::idle;
}

void LineEditor::resize() {
  if (libedit_) el_resize(libedit_->line);
}

// One byte at a time, so that what follows the line is left for whoever reads next.
std::optional<wchar_t> LineEditor::await_key() {
  for (may_have_key_ = true;;) {
    if (!hooks_.shell_is_reading()) {
      discard_lines_ahead();
      cancel_line();
    }
    if (state_ != State::editing) return std::nullopt;
    if (const auto key = decode_key()) return key;
    if (!may_have_key_) {
      hooks_.wait();
      continue;
    }
    const auto byte = StandardDevices::read(Channel::input, 1, Until::any);
    may_have_key_ = byte || byte.error() != EAGAIN;
    if (!may_have_key_) continue;
    if (!byte || byte->empty()) return std::nullopt;
    undecoded_ += *byte;
  }
}

std::optional<wchar_t> LineEditor::decode_key() {
  wchar_t key = 0;
  std::mbstate_t fresh{};
  auto length = static_cast<std::ptrdiff_t>(std::mbrtowc(&key, undecoded_.data(), undecoded_.size(), &fresh));
  if (undecoded_.empty() || length == -2) return std::nullopt;
  if (length < 0 || (length > 1 && (std::iswprint(key) == 0 || (key & ~0xff) == stand_ins))) {
    key = stand_ins | static_cast<unsigned char>(undecoded_.front());
    length = 1;
  }
  undecoded_.erase(0, std::max<std::ptrdiff_t>(length, 1));
  // A Ctrl-D that was typed just before the terminal left canonical mode is stored as a NUL.
  return key == L'\0' ? L'\4' : key;
}

}  // namespace vproc::cli
