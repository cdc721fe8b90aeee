// The encoding of messages and process images. A plain struct needs no code: its fields go in order,
// integers as varints. A class with private state supplies `void write(Writer&) const` and
// `void read(Reader&)`. Reading never trusts a length, and damage shows as `!reader.ok()`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <utility>
#include <variant>
#include <vector>

namespace vproc {
namespace wire {

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_a<Template<Arguments...>, Template> = true;

template <class T>
concept Map = requires {
  typename T::mapped_type;
};
template <class T>
concept Collection = requires(T& items) {
  items.clear();
  items.begin();
  items.size();
};
template <class T>
concept Array = requires(T& items) {
  items.fill(items[0]);
};

// These do nothing. Each use leaves a name in the program's symbol table that spells out how something is
// read, and tests/layout holds those to the protocol's version.
template <class Struct, class Fields>
[[gnu::used, gnu::retain]] void note_struct() {}
template <class Enum, class Number>
[[gnu::used, gnu::retain]] void note_enum() {}
template <class... Values>
[[gnu::used, gnu::retain]] void note_sequence() {}
template <class Message>
[[gnu::used, gnu::retain]] void note_local() {}  // Only this same program reads it, so it needs no version.

}  // namespace wire

class Writer {
 public:
  explicit Writer(std::string& out) : out_(out) {}

  void varint(std::uint64_t value) { (*this)(value); }

  std::string_view written() {
    flush();
    return out_;
  }

  template <class... T>
  void operator()(const T&... values) {
    ++depth_;
    (put(values), ...);
    if (--depth_ == 0) flush();
  }
  // For many small writes. The string may lack their bytes until `write` has returned.
  template <class Write>
  void together(Write&& write) {
    ++depth_;
    write();
    if (--depth_ == 0) flush();
  }

  // Writes an object that several images share once, and a reference to it thereafter, so that the
  // copies share it at their destination too. `write` is called with the object, the first time only.
  template <class T, class Write>
  void shared(const std::shared_ptr<T>& object, Write&& write) {
    if (object == nullptr) return varint(0);
    const auto [entry, fresh] = shared_.try_emplace(object.get(), shared_.size() + 1, object);
    varint(entry->second.first);
    if (fresh) write(*object);
  }

 private:
  static constexpr std::size_t longest_varint = 10;

  // Bytes gather here first, since a string that grows by one at a time is several times slower.
  void stage(std::uint64_t value) {
    if (used_ > staged_.size() - longest_varint) flush();
    std::size_t at = used_;
    for (; value >= 0x80; value >>= 7) staged_[at++] = static_cast<char>(value | 0x80);
    staged_[at] = static_cast<char>(value);
    used_ = at + 1;
  }
  void stage(std::string_view text) {
    if (text.size() <= staged_.size() - used_) {
      used_ += text.copy(staged_.data() + used_, text.size());
    } else {
      flush();
      out_.append(text);
    }
  }
  [[gnu::noinline]] void flush() { out_.append(staged_.data(), std::exchange(used_, 0)); }

  template <class T>
  void put(const T& value) {
    if constexpr (requires { value.write(*this); }) {
      value.write(*this);
    } else if constexpr (std::is_enum_v<T>) {
      put(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      stage(value);
    } else if constexpr (std::is_integral_v<T>) {
      const std::int64_t wide = value;
      stage(static_cast<std::uint64_t>(wide) << 1 ^ static_cast<std::uint64_t>(wide >> 63));
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      stage(value.size());
      stage(std::string_view(value));
    } else if constexpr (wire::is_a<T, std::chrono::duration>) {
      put(value.count());
    } else if constexpr (wire::is_a<T, std::optional>) {
      put(value.has_value());
      if (value) put(*value);
    } else if constexpr (wire::is_a<T, std::variant>) {
      stage(value.index());
      std::visit([this](const auto& held) { this->put(held); }, value);
    } else if constexpr (wire::is_a<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (wire::Array<T> || wire::Collection<T>) {
      if constexpr (!wire::Array<T>) stage(value.size());
      for (const auto& item : value) put(item);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->put(field); });
    }
  }

  std::array<char, 512> staged_;
  std::size_t used_ = 0;
  int depth_ = 0;
  std::string& out_;
  // Holds each object, so that its address cannot pass to another while we write.
  absl::flat_hash_map<const void*, std::pair<std::size_t, std::shared_ptr<const void>>> shared_;
};

class Reader {
 public:
  // With more than `most_items` in all its collections, the input counts as damaged.
  explicit Reader(std::string_view in, std::size_t most_items = SIZE_MAX)
      : in_(in), items_left_(most_items) {}

  bool ok() const { return ok_; }
  std::string_view rest() const { return in_; }
  // Marks the input as damaged. Every later read gives zeros.
  void reject() {
    ok_ = false;
    in_ = {};
  }

  std::uint64_t varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !in_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(in_.front());
      in_.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    reject();
    return 0;
  }

  // A number of bytes or items to come, which cannot exceed what is left.
  std::size_t length() {
    const std::uint64_t count = varint();
    if (count > in_.size()) reject();
    return ok_ ? count : 0;
  }

  template <class... T>
  void operator()(T&... values) {
    wire::note_sequence<T...>();
    (get(values), ...);
  }
  template <class T>
  T take() {
    T value{};
    get(value);
    return value;
  }

  // Between values that different Writers wrote.
  void forget_shared() { shared_.clear(); }

  // The counterpart of Writer::shared. `read` returns a std::shared_ptr<T>.
  template <class T, class Read>
  std::shared_ptr<T> shared(Read&& read) {
    const std::uint64_t index = varint();
    if (index == 0) return nullptr;
    if (index == shared_.size() + 1) {
      shared_.emplace_back();  // Unusable until read, so that no object can contain itself.
      std::shared_ptr<T> object = read();
      shared_[index - 1] = {&typeid(T), std::const_pointer_cast<std::remove_const_t<T>>(object)};
      return object;
    }
    if (index <= shared_.size() && shared_[index - 1].second && *shared_[index - 1].first == typeid(T)) {
      return std::static_pointer_cast<T>(shared_[index - 1].second);
    }
    reject();
    return nullptr;
  }

 private:
  template <class T>
  void get(T& value) {
    if constexpr (requires { value.read(*this); }) {
      value.read(*this);
    } else if constexpr (std::is_enum_v<T>) {
      wire::note_enum<T, std::underlying_type_t<T>>();
      value = static_cast<T>(take<std::underlying_type_t<T>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      const std::uint64_t wide = varint();
      value = static_cast<T>(wide);
      if (value != wide) reject();
    } else if constexpr (std::is_integral_v<T>) {
      const std::uint64_t folded = varint();
      const auto wide = static_cast<std::int64_t>(folded >> 1 ^ (0 - (folded & 1)));
      value = static_cast<T>(wide);
      if (value != wide) reject();
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      const std::size_t size = length();  // A string_view points into the input.
      value = in_.substr(0, size);
      in_.remove_prefix(size);
    } else if constexpr (wire::is_a<T, std::chrono::duration>) {
      value = T(take<typename T::rep>());
    } else if constexpr (wire::is_a<T, std::optional>) {
      value.reset();
      if (take<bool>()) value = take<typename T::value_type>();
    } else if constexpr (wire::is_a<T, std::variant>) {
      get_alternative(value, varint());
    } else if constexpr (wire::is_a<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (wire::Array<T>) {
      for (auto& item : value) get(item);
    } else if constexpr (wire::Collection<T>) {
      value.clear();
      for (std::size_t left = count_of_items(); left > 0 && ok_; --left) get_item(value);
    } else if constexpr (!std::is_empty_v<T>) {
      wire::note_struct<T, decltype(boost::pfr::structure_tie(value))>();
      boost::pfr::for_each_field(value, [this](auto& field) { this->get(field); });
    }
  }

  std::size_t count_of_items() {
    const std::size_t count = length();
    if (count > items_left_) reject();
    if (ok_) items_left_ -= count;
    return count;
  }

  template <class T>
  void get_item(T& items) {
    if constexpr (wire::Map<T>) {
      items.insert(items.end(), take<std::pair<typename T::key_type, typename T::mapped_type>>());
    } else {
      items.insert(items.end(), take<typename T::value_type>());
    }
  }

  template <std::size_t I = 0, class Variant>
  void get_alternative(Variant& value, std::uint64_t index) {
    if constexpr (I == std::variant_size_v<Variant>) {
      reject();
    } else if (index == I) {
      get(value.template emplace<I>());
    } else {
      get_alternative<I + 1>(value, index);
    }
  }

  std::string_view in_;
  std::size_t items_left_;
  bool ok_ = true;
  std::vector<std::pair<const std::type_info*, std::shared_ptr<void>>> shared_;
};

template <class T>
std::string encode(const T& value) {
  std::string bytes;
  Writer out(bytes);
  out(value);
  return bytes;
}

// Empty unless `bytes` are exactly one T. Enumerators are not checked: switches need a way out.
template <class T>
std::optional<T> decode(std::string_view bytes, std::size_t most_items = SIZE_MAX) {
  Reader in(bytes, most_items);
  auto value = in.take<T>();
  if (!in.ok() || !in.rest().empty()) return std::nullopt;
  return value;
}

}  // namespace vproc
