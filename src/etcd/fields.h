// Reads the fields of a protocol buffer. Each function throws protozero::exception if it is damaged.
#pragma once

#include <protozero/pbf_message.hpp>
#include <string_view>
#include <vector>

namespace vproc::etcd {

using Tag = protozero::pbf_tag_type;

// A field that is left out is zero or empty.
template <class Field>
std::uint64_t number_in(std::string_view message, Field field) {
  protozero::pbf_message<Field> reader(message.data(), message.size());
  return reader.next(field, protozero::pbf_wire_type::varint) ? reader.get_uint64() : 0;
}

template <class Field>
std::vector<std::string_view> all_in(std::string_view message, Field field) {
  std::vector<std::string_view> found;
  for (protozero::pbf_message<Field> reader(message.data(), message.size());
       reader.next(field, protozero::pbf_wire_type::length_delimited);) {
    const auto bytes = reader.get_view();
    found.emplace_back(bytes.data(), bytes.size());
  }
  return found;
}

template <class Field>
std::string_view bytes_in(std::string_view message, Field field) {
  const auto found = all_in(message, field);
  return found.empty() ? std::string_view() : found.back();
}

}  // namespace vproc::etcd
