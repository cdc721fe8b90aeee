// The shell's string: 16 bytes, and never copied once it is longer than that.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/memory_account.h"
#include "base/wire.h"

namespace vproc::shell {

// A long Text is a prefix of a shared buffer that only ever grows. Whichever Text reaches the buffer's
// end may append in place, however many others share it, so `pids="$pids $!"` between forks is linear.
class Text {
 public:
  Text() = default;
  explicit Text(std::string_view text) { assign(text, text.size()); }
  Text(const Text& other) : bytes_(other.bytes_) {
    if (is_long()) ++buffer()->references;
  }
  Text(Text&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Text& operator=(Text other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Text() {
    if (is_long()) release();
  }
  static Text of(std::int64_t number);

  std::size_t size() const { return is_long() ? field<std::uint32_t>(size_at) : tag(); }
  bool empty() const { return size() == 0; }
  std::string_view view() const { return {is_long() ? buffer()->bytes() : bytes_.data(), size()}; }
  operator std::string_view() const { return view(); }
  friend bool operator==(const Text& text, std::string_view other) { return text.view() == other; }

  void append(std::string_view tail);
  // The size of its buffer, which others may share. 0 for a short Text.
  std::size_t buffer_size() const { return is_long() ? sizeof(Buffer) + buffer()->capacity : 0; }
  // Charges the buffer of a long Text to `account` until it is freed, unless another pays already. False if
  // the last call for this buffer had the same `weighing`.
  bool charge(MemoryAccount& account, std::uint32_t weighing) const;

  // Texts that share a buffer still do so when they have been read back.
  void write(Writer& out) const;
  void read(Reader& in);

 private:
  struct Buffer {
    std::uint32_t references, used, capacity;
    std::uint32_t weighing = 0;
    std::unique_ptr<Charge> charge;
    char* bytes() { return reinterpret_cast<char*>(this + 1); }
  };
  // Short: up to 15 bytes, then their count. Long: the buffer's address, a 32-bit size, then `long_tag`.
  static constexpr std::size_t short_limit = 15, size_at = sizeof(void*);
  static constexpr std::uint8_t long_tag = 0x7f;

  template <class T>
  T field(std::size_t offset) const {
    T value;
    std::memcpy(&value, bytes_.data() + offset, sizeof(T));
    return value;
  }
  std::uint8_t tag() const { return static_cast<std::uint8_t>(bytes_.back()); }
  bool is_long() const { return tag() == long_tag; }
  Buffer* buffer() const { return static_cast<Buffer*>(field<void*>(0)); }
  void set_long_size(std::uint32_t size) { std::memcpy(bytes_.data() + size_at, &size, sizeof size); }
  void assign(std::string_view text, std::size_t capacity);
  void release();

  alignas(void*) std::array<char, short_limit + 1> bytes_{};
};

std::uint32_t hash_of(std::string_view name);
// Where to look for a name in an open table. `hash` is the same on every node, so a script could choose names
// that collide in it. A large table therefore uses a hash with a secret seed.
std::uint32_t hash_for_table(std::string_view name, std::uint32_t hash, std::size_t slots);

// A variable's or function's name, hashed once when its script is compiled.
struct Name {
  Name() = default;
  explicit Name(std::string_view name) : text(name), hash(hash_of(name)) {}
  void write(Writer& out) const { out(text.view()); }
  void read(Reader& in) { *this = Name(in.take<std::string_view>()); }

  Text text;
  std::uint32_t hash = 0;
};

constexpr bool is_digit(int c) { return c >= '0' && c <= '9'; }
constexpr bool starts_name(int c) { return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_'; }
constexpr bool continues_name(int c) { return starts_name(c) || is_digit(c); }
inline constexpr std::size_t max_name_size = 1 << 16;
bool is_name(std::string_view text);
// Digits only, and no more than fit an int.
std::optional<int> parse_count(std::string_view text);
std::vector<std::string_view> split(std::string_view text, char separator);
// In single quotes, so that the shell would read it back unchanged.
std::string quote(std::string_view text);

}  // namespace vproc::shell
