#include "vproc/notice.h"

#include <fmt/format.h>

#include <algorithm>

#include "vproc/lasting_notices.h"
#include "vproc/signal.h"

namespace vproc {
namespace {

constexpr std::size_t max_named_nodes = 8;
constexpr std::string_view left_by_skip = "frames were left unrendered by 'vp skip'",
                           see_status = ": 'vp status' says which still are";

bool is_of_lost_work(const Notice& notice) {
  return notice.text == work_lost || std::ranges::count(work_lost_in_earlier_releases, notice.text) != 0 ||
         notice.text == ended_by_reclaim || notice.text == ended_by_stop;
}

// The gravest come first.
std::pair<bool, bool> class_of(const Notice& notice) {
  return {notice.text != killed_by_node_failure && !is_of_lost_work(notice), !notice.forbids_success};
}

auto rank_of(const Notice& notice) { return std::pair(class_of(notice), std::string_view(notice.text)); }

bool is_lasting(const Notice& notice) {
  return notice.text == witnesses_lost || notice.text == frames_never_queued ||
         notice.text.starts_with(run_again_as);
}

bool is_of_skip(const Notice& notice) {
  return notice.text.starts_with(left_by_skip) && !notice.forbids_success;
}

// Two different skips become one notice that names no frames, so that any number of them take one place.
void fold_skips(Notice& notice, const std::vector<Notice>& known) {
  const auto other = std::ranges::find_if(known, is_of_skip);
  if (is_of_skip(notice) && other != known.end() && other->text != notice.text)
    notice.text = fmt::format("{}{}", left_by_skip, see_status);
}

// Cuts between the characters of UTF-8.
void shorten(std::string& text) {
  if (text.size() <= Notices::max_text) return;
  constexpr std::string_view dots = "...";
  std::size_t length = Notices::max_text - dots.size();
  while (length > 0 && (static_cast<unsigned char>(text[length]) & 0xc0) == 0x80) --length;
  text.replace(length, std::string::npos, dots);
}

}  // namespace

std::string Notice::describe() const {
  if (nodes.empty()) return text;
  std::vector<int> named;
  for (const NodeId node : nodes) {
    if (named.size() < max_named_nodes) named.push_back(number_of(node));
  }
  const std::size_t rest = nodes.size() - named.size();
  return fmt::format("{} (node{} {}{})", text, nodes.size() == 1 ? "" : "s", fmt::join(named, ", "),
                     rest == 0 ? "" : fmt::format(" and {} more", rest));
}

Notice notice_of_operator(Uid user, std::string_view deed) {
  return {.text = fmt::format("{}{}, {}", by_operator, static_cast<std::uint32_t>(user), deed),
          .forbids_success = false};
}

Notice notice_of_operators_signal(Uid user, int signal) {
  return notice_of_operator(user, fmt::format("sent SIG{}", signal_name(signal)));
}

Notice notice_of_skip(std::string_view names) {
  return {.text = fmt::format("{} of {}{}", left_by_skip, names, see_status), .forbids_success = false};
}

void Notices::add(Notice notice) {
  shorten(notice.text);
  fold_skips(notice, notices_);
  if (is_of_skip(notice)) std::erase_if(notices_, is_of_skip);
  auto place = std::ranges::lower_bound(notices_, rank_of(notice), {}, rank_of);
  if (place == notices_.end() || rank_of(*place) != rank_of(notice)) {
    place = notices_.insert(place, {std::move(notice.text), notice.forbids_success});
  }
  std::vector<NodeId>& nodes = place->nodes;
  if (!std::ranges::is_sorted(notice.nodes)) std::ranges::sort(notice.nodes);
  std::ranges::inplace_merge(nodes, nodes.insert(nodes.end(), notice.nodes.begin(), notice.nodes.end()));
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  if (notices_.size() <= max_notices) return;
  const auto least = std::find_if_not(notices_.rbegin(), notices_.rend(), is_lasting);
  notices_.erase(std::prev(least != notices_.rend() ? least.base() : notices_.end()));
}

bool Notices::add_if_room(const Notice& notice) {
  Notice whole = notice;
  shorten(whole.text);
  fold_skips(whole, notices_);
  const auto same = std::ranges::find(notices_, rank_of(whole), rank_of);
  if (same != notices_.end()) {
    const auto is_named = [&](NodeId node) { return std::ranges::binary_search(same->nodes, node); };
    if (std::ranges::all_of(whole.nodes, is_named)) return false;
  } else if (notices_.size() == max_notices && class_of(whole) >= class_of(notices_.back()) &&
             !is_lasting(whole)) {
    return false;
  }
  add(std::move(whole));
  return true;
}

void Notices::merge(const Notices& other) {
  for (const Notice& notice : other.notices_) add(notice);
}

void Notices::remove(std::string_view text) {
  std::erase_if(notices_, [text](const Notice& notice) { return notice.text == text; });
}

std::vector<std::string> Notices::describe() const {
  std::vector<std::string> lines;
  for (const Notice& notice : notices_) lines.push_back(notice.describe());
  if (lines.size() == max_notices) lines.emplace_back("there may be more, which were not kept");
  return lines;
}

std::uint32_t Notices::count_prompt() const { return std::ranges::count_if(notices_, &Notice::is_prompt); }

bool Notices::tell_of_lost_work() const { return std::ranges::any_of(notices_, is_of_lost_work); }

int Notices::exit_code(int code) const {
  return code == 0 && std::ranges::any_of(notices_, &Notice::forbids_success) ? 1 : code;
}

void Notices::read(Reader& in) {
  notices_.clear();
  for (Notice& notice : in.take<std::vector<Notice>>()) add(std::move(notice));
}

}  // namespace vproc
