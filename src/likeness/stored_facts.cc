#include "likeness/stored_facts.h"

#include <xxhash.h>

#include <boost/endian/conversion.hpp>

#include "stored/format.h"

namespace vproc::stored {

using likeness::FileUse;
using likeness::ModelsFacts;
using likeness::Sighting;
using likeness::Stamp;

template <>
constexpr auto fields<FileUse> = std::tuple{
    Field{1, &FileUse::path},
    Field{2, &FileUse::kind},
    Field{3, &FileUse::follows_last},
    Field{4, &FileUse::is_opened},
};
template <>
constexpr auto fields<Stamp> = std::tuple{
    Field{1, &Stamp::path},   Field{2, &Stamp::is_served}, Field{3, &Stamp::is_own},
    Field{4, &Stamp::inode},  Field{5, &Stamp::size},      Field{6, &Stamp::modified_ns},
    Field{7, &Stamp::digest}, Field{8, &Stamp::is_recent}, Field{9, &Stamp::end},
};
template <>
constexpr auto fields<Sighting> = std::tuple{
    Field{1, &Sighting::inodes},
    Field{2, &Sighting::length},
    Field{3, &Sighting::names_left},
    Field{4, &Sighting::last},
    Field{5, &Sighting::type},
    Field{6, &Sighting::entries},
    Field{7, &Sighting::is_runnable},
    Field{8, &Sighting::is_changed_by_other},
    Field{9, &Sighting::is_mount_top},
    Field{10, &Sighting::is_bare},
    Field{11, &Sighting::has_filled_folder},
    Field{12, &Sighting::place},
    NotStored{13, &Sighting::links},
};
template <>
constexpr auto fields<ModelsFacts> = std::tuple{
    Field{1, &ModelsFacts::marks},    Field{2, &ModelsFacts::links},    Field{3, &ModelsFacts::files},
    Field{4, &ModelsFacts::programs}, Field{5, &ModelsFacts::commands},
};

}  // namespace vproc::stored

namespace vproc::likeness {
namespace {

constexpr std::size_t word_size = sizeof(std::uint64_t), entry_head_size = 2 * word_size;

}  // namespace

std::string encode_entry(const ModelsFacts& facts) {
  const std::string body = stored::write(facts);
  std::array<unsigned char, entry_head_size> head{};
  boost::endian::store_little_u64(head.data(), body.size());
  boost::endian::store_little_u64(&head[word_size], XXH3_64bits(body.data(), body.size()));
  return std::string(head.begin(), head.end()) + body;
}

std::vector<ModelsFacts> decode_entries(std::string_view bytes) {
  std::vector<ModelsFacts> entries;
  while (bytes.size() >= entry_head_size) {
    const auto* head = reinterpret_cast<const unsigned char*>(bytes.data());
    const std::string_view body = bytes.substr(entry_head_size, boost::endian::load_little_u64(head));
    if (XXH3_64bits(body.data(), body.size()) != boost::endian::load_little_u64(head + word_size)) break;
    std::optional<ModelsFacts> facts = stored::read<ModelsFacts>(body);
    if (!facts) break;
    entries.push_back(std::move(*facts));
    bytes.remove_prefix(entry_head_size + body.size());
  }
  return entries;
}

}  // namespace vproc::likeness
