#include "shell/text.h"

#include <fmt/format.h>

#include <algorithm>

#include <absl/hash/hash.h>
#include "base/numbers.h"

namespace vproc::shell {

Text Text::of(std::int64_t number) {
  const fmt::format_int digits(number);
  return Text({digits.data(), digits.size()});
}

void Text::assign(std::string_view text, std::size_t capacity) {
  if (capacity <= short_limit) {
    text.copy(bytes_.data(), text.size());
    bytes_.back() = static_cast<char>(text.size());
    return;
  }
  void* memory = ::operator new(sizeof(Buffer) + capacity);
  const auto size = static_cast<std::uint32_t>(text.size());
  auto* fresh = new (memory) Buffer{1, size, static_cast<std::uint32_t>(capacity)};
  text.copy(fresh->bytes(), size);
  std::memcpy(bytes_.data(), &memory, sizeof memory);
  set_long_size(size);
  bytes_.back() = long_tag;
}

void Text::release() {
  if (--buffer()->references != 0) return;
  std::destroy_at(buffer());
  ::operator delete(buffer());
}

bool Text::charge(MemoryAccount& account, std::uint32_t weighing) const {
  if (buffer()->charge == nullptr) buffer()->charge = std::make_unique<Charge>(&account, buffer_size());
  return std::exchange(buffer()->weighing, weighing) != weighing;
}

void Text::append(std::string_view tail) {
  const std::size_t before = size(), after = before + tail.size();
  if (!is_long() && after <= short_limit) {
    tail.copy(bytes_.data() + before, tail.size());
    bytes_.back() = static_cast<char>(after);
    return;
  }
  Text old;  // `tail` may point into the buffer that we are about to leave.
  if (!is_long() || buffer()->used != before || buffer()->capacity < after) {
    old = std::move(*this);
    assign(old, std::max(after + after / 2, 2 * short_limit));
  }
  tail.copy(buffer()->bytes() + before, tail.size());
  buffer()->used = static_cast<std::uint32_t>(after);
  set_long_size(buffer()->used);
}

void Text::write(Writer& out) const {
  // Noting a shared buffer costs more than copying a short string twice.
  const std::uint32_t most_copies = size() < 256 ? 3 : 1;
  if (size() <= short_limit || buffer()->references <= most_copies) return out(false, view());
  out(true, size());
  // The writer will not look at this buffer again, so it must not grow.
  buffer()->capacity = buffer()->used;
  const std::shared_ptr<Buffer> held(std::make_shared<Text>(*this), buffer());
  out.shared(held, [&](Buffer& whole) { out(std::string_view(whole.bytes(), whole.used)); });
}

void Text::read(Reader& in) {
  if (!in.take<bool>()) {
    *this = Text(in.take<std::string_view>());
    return;
  }
  const auto length = in.take<std::uint32_t>();
  const auto whole = in.shared<Text>([&] { return std::make_shared<Text>(in.take<std::string_view>()); });
  if (whole == nullptr || !whole->is_long() || length > whole->size()) return in.reject();
  *this = *whole;
  set_long_size(length);
}

std::uint32_t hash_of(std::string_view name) {
  std::uint32_t hash = 2166136261U;  // FNV-1a: names are short.
  for (const char c : name) hash = (hash ^ static_cast<std::uint8_t>(c)) * 16777619U;
  return hash;
}

std::uint32_t hash_for_table(std::string_view name, std::uint32_t hash, std::size_t slots) {
  constexpr std::size_t large = 1024;
  if (slots < large) return hash;
  return static_cast<std::uint32_t>(absl::Hash<absl::string_view>()({name.data(), name.size()}));
}

bool is_name(std::string_view text) {
  return !text.empty() && starts_name(text.front()) && std::ranges::all_of(text, continues_name);
}

std::optional<int> parse_count(std::string_view text) {
  return !text.empty() && is_digit(text.front()) ? parse_number<int>(text) : std::nullopt;
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  for (std::size_t end = text.find(separator); end != std::string_view::npos; end = text.find(separator)) {
    pieces.push_back(text.substr(0, end));
    text.remove_prefix(end + 1);
  }
  pieces.push_back(text);
  return pieces;
}

std::string quote(std::string_view text) {
  std::string quoted = "'";
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] != '\'') {
      quoted += text[at];
      continue;
    }
    const std::size_t end = std::min(text.find_first_not_of('\'', at), text.size());
    quoted.append("'\"").append(end - at, '\'').append("\"");
    if (end == text.size()) return quoted;
    quoted += '\'';
    at = end - 1;
  }
  return quoted + "'";
}

}  // namespace vproc::shell
