#include "daemon/kill_targets.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "stored/format.h"

namespace vproc {

template <>
constexpr auto stored::fields<KillTargets::Page> =
    std::tuple{stored::Field{1, &KillTargets::Page::latest}, stored::Field{2, &KillTargets::Page::traces}};

namespace {

using Page = KillTargets::Page;

constexpr Duration between_turns = 5ms;  // Of one user. The store keeps minutes of its history.
constexpr Duration repeating_delay = 1s;
constexpr int most_failures = 5;  // They outlast an election of the store's leader.

std::string key_of(const KillTargets::Binding& binding) {
  return fmt::format("kills/{}/{:04x}", static_cast<std::uint32_t>(binding.user),
                     binding.call % Page::per_user);
}

// The lowest part of the hash has chosen the page.
std::array<std::size_t, 4> bits_of(std::uint64_t call) {
  constexpr std::size_t bits = 8 * Page::trace_bytes;
  std::array<std::size_t, 4> chosen{};
  call /= Page::per_user;
  for (std::size_t& bit : chosen) {
    bit = call % bits;
    call /= bits;
  }
  return chosen;
}

// A page that cannot be read may have held any call.
Page page_in(const std::optional<std::string>& value) {
  if (!value) return {};
  const std::optional<Page> page = stored::read<Page>(*value);
  if (page && (page->traces.empty() || page->traces.size() == Page::trace_bytes)) return *page;
  return {.traces = std::string(Page::trace_bytes, '\xff')};
}

}  // namespace

std::optional<KillTargets::Verdict> Page::judge(const Binding& binding) const {
  for (const auto& [call, birth] : latest) {
    if (call == binding.call) return birth == binding.birth ? Verdict::is_meant : Verdict::was_for_another;
  }
  const auto is_set = [this](std::size_t bit) { return (traces[bit / 8] >> bit % 8 & 1) != 0; };
  if (!traces.empty() && std::ranges::all_of(bits_of(binding.call), is_set)) return Verdict::is_forgotten;
  return std::nullopt;
}

void Page::add(const Binding& binding) {
  latest.emplace_back(binding.call, binding.birth);
  if (latest.size() <= most_latest) return;
  traces.resize(trace_bytes);
  for (const std::size_t bit : bits_of(latest.front().first))
    traces[bit / 8] = static_cast<char>(traces[bit / 8] | 1 << bit % 8);
  latest.erase(latest.begin());
}

struct KillTargets::Bind {
  static constexpr std::string_view name = "BindKill";
  std::uint64_t token;
  Binding binding;
};
struct KillTargets::Bound {
  static constexpr std::string_view name = "KillBound";
  std::uint64_t token;
  Uid user;
  Verdict verdict;
};

KillTargets::KillTargets(Roster& roster, Timers& timers, Post& post, Store& store)
    : roster_(roster), timers_(timers), post_(post), store_(store) {
  post.on<Bind>([this](Incarnation from, const Bind& bind) { on(from, bind); });
  post.on<Bound>([this](Incarnation, const Bound& answer) { on(answer); });
}

void KillTargets::bind(Question question) {
  const Uid user = question.binding.user;
  const auto [line, is_new] = lines_.try_emplace(user);
  std::deque<Question>& questions = line->second.questions;
  if (!is_new) {
    const auto is_unwanted = [](const Question& each) { return !each.is_wanted(); };
    questions.erase(std::remove_if(questions.begin() + 1, questions.end(), is_unwanted), questions.end());
  }
  questions.push_back(std::move(question));
  if (!is_new) return;
  line->second.repeating.emplace(timers_, [this, user] { ask(user); });
  ask_next(user);
}

void KillTargets::ask_next(Uid user) {
  Line& line = lines_.at(user);
  if (line.questions.empty()) {
    lines_.erase(user);
    return;
  }
  line.token = ++last_token_;
  line.failures = 0;
  ask(user);
}

void KillTargets::ask(Uid user) {
  Line& line = lines_.at(user);
  post_.send(roster_.heard_coordinator(), Bind{line.token, line.questions.front().binding}, Urgency::prompt,
             Bearing::none());
  line.repeating->set(repeating_delay);
}

void KillTargets::on(const Bound& answer) {
  const auto found = lines_.find(answer.user);
  if (found == lines_.end() || found->second.token != answer.token) return;
  Line& line = found->second;
  if (answer.verdict == Verdict::store_failed && ++line.failures < most_failures) return;
  const Question question = std::move(line.questions.front());
  line.questions.pop_front();
  ask_next(answer.user);
  question.done(answer.verdict);
}

void KillTargets::on(Incarnation from, const Bind& bind) {
  const Uid user = bind.binding.user;
  const auto [desk, is_new] = desks_.try_emplace(user);
  std::deque<Request>& requests = desk->second.requests;
  const Request request{from, bind.token, bind.binding};
  if (is_new) {
    requests.push_back(request);
    desk->second.pacing.emplace(timers_, [this, user] {
      desks_.at(user).requests.pop_front();
      read(user);
    });
    return read(user);
  }
  if (requests.front().from == from && requests.front().token == bind.token) return;
  const auto earlier = std::ranges::find(requests.begin() + 1, requests.end(), from, &Request::from);
  if (earlier == requests.end()) {
    requests.push_back(request);
  } else {
    *earlier = request;
  }
}

void KillTargets::read(Uid user) {
  const std::deque<Request>& requests = desks_.at(user).requests;
  if (requests.empty()) {
    desks_.erase(user);
    return;
  }
  const auto on_read = [this, user, binding = requests.front().binding](const Result<Store::Entries>& found) {
    if (!found) return answer(user, Verdict::store_failed);
    Store::Entry before{key_of(binding)};
    if (!found->empty()) before.value = found->begin()->second;
    Page page = page_in(before.value);
    if (const auto verdict = page.judge(binding)) return answer(user, *verdict);
    page.add(binding);
    write(user, std::move(before), page);
  };
  store_.read(key_of(requests.front().binding), lifetime_.guard(on_read));
}

void KillTargets::write(Uid user, Store::Entry before, const Page& page) {
  Store::Entry after{before.key, stored::write(page)};
  store_.commit({{std::move(before)}, {std::move(after)}},
                lifetime_.guard([this, user](const Result<bool>& is_written) {
                  if (is_written == false) return read(user);
                  answer(user, is_written ? Verdict::is_meant : Verdict::store_failed);
                }));
}

void KillTargets::answer(Uid user, Verdict verdict) {
  Desk& desk = desks_.at(user);
  const Request& request = desk.requests.front();
  post_.send(request.from, Bound{request.token, user, verdict}, Urgency::prompt, Bearing::none());
  desk.pacing->set(between_turns);
}

}  // namespace vproc
