// The format of everything that outlasts a build: a protocol buffer, after a mark of two bytes.
//
// A stored struct lists its members in a specialization of `fields`, each with a number that is its own for
// good. To add a member, add a line with a new number. To remove one, remove its line and never use its
// number again. A reader skips numbers that it does not know, and a member that it does not find keeps its
// default. Enumerators are stored by value, and durations by count.
#pragma once

#include <algorithm>
#include <array>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <tuple>

#include "base/box.h"
#include "base/ids.h"

namespace vproc::stored {

using Number = protozero::pbf_tag_type;

template <class Struct, class Value>
struct Field {
  constexpr Field(Number given, Value Struct::*pointer) : number(given), member(pointer) {}
  void visit(auto& value, auto& visitor) const { visitor(number, value.*member); }
  Number number;
  Value Struct::*member;
};

// In place of a Field, for a member that means nothing to a later reader.
struct NotStored {
  template <class Struct, class Value>
  constexpr NotStored(Number given, Value Struct::*) : number(given) {}
  void visit(auto&, auto&) const {}
  Number number;
};

template <class Struct>
inline constexpr auto fields = std::tuple{};

template <class Key, class Value>
inline constexpr auto fields<std::pair<Key, Value>> =
    std::tuple{Field{1, &std::pair<Key, Value>::first}, Field{2, &std::pair<Key, Value>::second}};
template <class Tag>
inline constexpr auto fields<Id<Tag>> = std::tuple{Field{1, &Id<Tag>::number}, Field{2, &Id<Tag>::birth}};
template <>
inline constexpr auto fields<Incarnation> =
    std::tuple{Field{1, &Incarnation::node}, Field{2, &Incarnation::since}};

// An overlong zero. No value in an earlier layout begins so, since base/wire.h writes the shortest form.
inline constexpr std::string_view mark{"\x80\x00", 2};

// Numbers a struct's members as `fields` says.
struct AsListed {
  template <class Struct>
  static constexpr bool has_distinct_numbers() {
    const auto numbers =
        std::apply([](auto... field) { return std::array{field.number...}; }, fields<Struct>);
    return std::ranges::all_of(numbers,
                               [&](Number number) { return std::ranges::count(numbers, number) == 1; });
  }

  template <class Given, class Visit>
  static void for_each(Given& value, Visit visit) {
    using Struct = std::remove_const_t<Given>;
    if constexpr (std::is_aggregate_v<Struct>) {
      static_assert(std::tuple_size_v<decltype(fields<Struct>)> == boost::pfr::tuple_size_v<Struct>,
                    "give each member a line in stored::fields, with a new number");
    }
    static_assert(has_distinct_numbers<Struct>());
    std::apply([&](auto... field) { (field.visit(value, visit), ...); }, fields<Struct>);
  }
};

namespace detail {

template <class T>
concept Optional = wire::is_a<T, std::optional> || wire::is_a<T, Box>;
// A class that guards a collection.
template <class T>
concept Guarded = requires(T& items) {
  items.add(items.all().front());
};

template <class Numbering, class T>
void put(protozero::pbf_writer& out, Number number, const T& value) {
  if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    out.add_uint64(number, static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    out.add_sint64(number, value);
  } else if constexpr (wire::is_a<T, std::chrono::duration>) {
    out.add_sint64(number, value.count());
  } else if constexpr (std::is_same_v<T, std::string>) {
    out.add_bytes(number, value);
  } else if constexpr (Optional<T>) {
    if (value) put<Numbering>(out, number, *value);
  } else if constexpr (Guarded<T>) {
    put<Numbering>(out, number, value.all());
  } else if constexpr (wire::Collection<T>) {
    for (const auto& item : value) put<Numbering>(out, number, item);
  } else {
    std::string bytes;
    protozero::pbf_writer message(bytes);
    Numbering::for_each(value,
                        [&](Number inner, const auto& member) { put<Numbering>(message, inner, member); });
    out.add_message(number, bytes);
  }
}

inline void require(bool is_sound) {
  if (!is_sound) throw protozero::exception();
}

template <class T>
void get(protozero::pbf_reader& in, T& value);

template <class T>
T take(protozero::pbf_reader& in) {
  T value{};
  get(in, value);
  return value;
}

// Reads the field that `in` is at. For a collection that is one item.
template <class T>
void get(protozero::pbf_reader& in, T& value) {
  using Kind = protozero::pbf_wire_type;
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(take<std::make_unsigned_t<T>>(in));
  } else if constexpr (std::is_unsigned_v<T>) {
    require(in.wire_type() == Kind::varint);
    const std::uint64_t wide = in.get_uint64();
    value = static_cast<T>(wide);
    require(value == wide);
  } else if constexpr (std::is_integral_v<T>) {
    require(in.wire_type() == Kind::varint);
    const std::int64_t wide = in.get_sint64();
    value = static_cast<T>(wide);
    require(value == wide);
  } else if constexpr (wire::is_a<T, std::chrono::duration>) {
    value = T(take<typename T::rep>(in));
  } else if constexpr (std::is_same_v<T, std::string>) {
    require(in.wire_type() == Kind::length_delimited);
    value = in.get_bytes();
  } else if constexpr (Optional<T>) {
    if (value) return get(in, *value);  // It holds a collection.
    value = take<std::remove_reference_t<decltype(*value)>>(in);
  } else if constexpr (Guarded<T>) {
    value.add(take<std::remove_cvref_t<decltype(value.all().front())>>(in));
  } else if constexpr (wire::Map<T>) {
    value.insert(value.end(), take<std::pair<typename T::key_type, typename T::mapped_type>>(in));
  } else if constexpr (wire::Collection<T>) {
    value.insert(value.end(), take<typename T::value_type>(in));
  } else {
    require(in.wire_type() == Kind::length_delimited);
    for (protozero::pbf_reader message = in.get_message(); message.next();) {
      std::optional<Number> unread = message.tag();
      AsListed::for_each(value, [&](Number number, auto& member) {
        if (number != unread) return;
        unread.reset();
        get(message, member);
      });
      if (unread) message.skip();
    }
  }
}

}  // namespace detail

// The value is field 1 of an outer message, so that one which has been cut short cannot be read.
template <class Numbering = AsListed, class Struct>
std::string write(const Struct& value) {
  std::string bytes(mark);
  protozero::pbf_writer out(bytes);
  detail::put<Numbering>(out, 1, value);
  return bytes;
}

// Empty if the bytes are damaged, or in an earlier layout (see earlier_layouts.h).
template <class Struct>
std::optional<Struct> read(std::string_view bytes) {
  if (!bytes.starts_with(mark)) return std::nullopt;
  try {
    protozero::pbf_reader in(bytes.data() + mark.size(), bytes.size() - mark.size());
    detail::require(in.next(1));
    return detail::take<Struct>(in);
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
}

}  // namespace vproc::stored
