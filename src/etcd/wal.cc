#include "etcd/wal.h"

#include <array>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <protozero/pbf_builder.hpp>
#include <set>

#include "etcd/fields.h"

namespace vproc::etcd {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// The numbers of the fields and of the kinds of record, as etcd's walpb and raftpb define them.
enum class Record : Tag { kind = 1, checksum = 2, data = 3 };
enum class Metadata : Tag { member = 1, cluster = 2 };
enum class Entry : Tag { type = 1, term = 2, index = 3, data = 4 };
enum class ConfChange : Tag { type = 2, member = 3, context = 4 };
enum class Change : std::uint64_t { add_voter = 0, remove = 1 };
enum class SnapshotFile : Tag { snapshot = 2 };
enum class WholeSnapshot : Tag { store = 1 };
enum class Snapshot : Tag { index = 1, term = 2 };
enum class Kind : std::uint64_t { metadata = 1, entry = 2, checksum = 4, snapshot = 5 };

constexpr std::uint64_t conf_change = 1;  // A type of entry.
constexpr std::uint64_t max_record = 64 << 20;

// Each record follows its length, whose top byte counts the padding after it. A file ends in zeros.
std::optional<std::string> read_record(std::istream& file) {
  std::array<unsigned char, 8> frame{};
  file.read(reinterpret_cast<char*>(frame.data()), frame.size());
  const std::uint64_t length = boost::endian::load_little_u56(frame.data());
  if (!file || length == 0) return std::nullopt;
  if (length > max_record) throw protozero::exception();
  std::string record(length, '\0');
  file.read(record.data(), std::ssize(record)).ignore(frame.back() & 7);
  return file ? std::optional(std::move(record)) : std::nullopt;
}

// CRC-32C, carried on from an earlier sum.
std::uint32_t extend(std::uint32_t sum, std::string_view bytes) {
  std::uint32_t remainder = 0;  // Boost takes it with its bits in the other order.
  for (int bit = 0; bit < 32; ++bit) remainder = remainder << 1 | (~sum >> bit & 1);
  boost::crc_optimal<32, 0x1EDC6F41, 0, 0xFFFFFFFF, true, true> crc(remainder);
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

struct Segment {
  LogEnd end;
  bool has_entry = false;
  std::set<std::uint64_t> members;
  std::map<std::uint64_t, std::string> changes;  // Of members, by index, with those of earlier segments.

  // False if the record is not whole.
  bool take(std::string_view record) {
    const auto kind = Kind{number_in(record, Record::kind)};
    const auto checksum = static_cast<std::uint32_t>(number_in(record, Record::checksum));
    const std::string_view data = bytes_in(record, Record::data);
    if (kind != Kind::checksum && checksum != extend(end.checksum, data)) return false;
    end.checksum = checksum;
    if (kind == Kind::metadata) {
      end.member = number_in(data, Metadata::member);
      end.cluster = number_in(data, Metadata::cluster);
    }
    if (kind == Kind::entry) {  // It replaces any from its index on.
      end.position = {number_in(data, Entry::term), number_in(data, Entry::index)};
      has_entry = true;
      changes.erase(changes.lower_bound(end.position.index), changes.end());
      if (number_in(data, Entry::type) == conf_change) {
        changes[end.position.index] = bytes_in(data, Entry::data);
        members.insert(number_in(bytes_in(data, Entry::data), ConfChange::member));
      }
    }
    if (kind == Kind::snapshot && number_in(data, Snapshot::index) != 0) end.has_snapshot = true;
    // The member's own snapshots lie within its log, and those that a leader sent lie beyond it.
    if (kind == Kind::snapshot && number_in(data, Snapshot::index) > end.position.index)
      end.position = {number_in(data, Snapshot::term), number_in(data, Snapshot::index)};
    return true;
  }
};

Segment read_segment(const fs::path& path, std::map<std::uint64_t, std::string> earlier_changes = {}) {
  Segment segment{.end = {.file = path}, .changes = std::move(earlier_changes)};
  std::ifstream file(path, std::ios::binary);
  try {
    auto record = read_record(file);
    while (record && segment.take(*record)) record = read_record(file);
    segment.end.is_damaged = record.has_value();
  } catch (const protozero::exception&) {
    segment.end.is_damaged = true;
  }
  return segment;
}

// Their names put them in order, oldest first.
std::set<fs::path> files_in(const fs::path& folder, std::string_view extension) {
  std::set<fs::path> files;
  std::error_code ignored;
  for (const auto& file : fs::directory_iterator(folder, ignored)) {
    if (file.path().extension() == extension) files.insert(file.path());
  }
  return files;
}

std::string contents_of(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

// A snapshot has a key for each, under /0/members or /0/removed_members, in JSON.
std::set<std::uint64_t> members_in_snapshot(const fs::path& path) {
  constexpr std::string_view folder = "members/";
  const std::string text = contents_of(path);
  std::set<std::uint64_t> members;
  for (std::size_t at = text.find(folder); at != std::string::npos; at = text.find(folder, at + 1)) {
    std::uint64_t id = 0;
    std::from_chars(text.data() + at + folder.size(), text.data() + text.size(), id, 16);
    members.insert(id);
  }
  return members;
}

std::vector<Voter> voters_in_snapshot(const fs::path& path) {
  const std::string file = contents_of(path);
  const Json store = Json::parse(bytes_in(bytes_in(file, SnapshotFile::snapshot), WholeSnapshot::store));
  std::vector<Voter> voters;
  for (const auto& member : store.at("/Root/Children/0/Children/members/Children"_json_pointer).items()) {
    const Json attributes =
        Json::parse(member.value().at("/Children/raftAttributes/Value"_json_pointer).get<std::string>());
    Voter voter{.peer_url = attributes.at("peerURLs").at(0)};
    std::from_chars(member.key().data(), member.key().data() + member.key().size(), voter.id, 16);
    if (!attributes.value("isLearner", false)) voters.push_back(voter);
  }
  return voters;
}

// A promotion is an addition too, and has no URL.
std::vector<Voter> replay(std::vector<Voter> voters, const std::map<std::uint64_t, std::string>& changes) {
  std::map<std::uint64_t, std::string> urls;
  for (const auto& [index, change] : changes) {
    const std::uint64_t id = number_in(change, ConfChange::member);
    const auto type = Change{number_in(change, ConfChange::type)};
    if (type == Change::remove) {
      std::erase_if(voters, [&](const Voter& voter) { return voter.id == id; });
      urls.erase(id);
      continue;
    }
    const Json given = Json::parse(bytes_in(change, ConfChange::context)).value("peerURLs", Json());
    if (!given.empty()) urls[id] = given.at(0);
    if (type == Change::add_voter && urls.contains(id) && std::ranges::count(voters, id, &Voter::id) == 0)
      voters.push_back({id, urls[id]});
  }
  return voters;
}

std::string framed(Kind kind, std::uint32_t checksum, const std::string& data) {
  std::string record;
  protozero::pbf_builder<Record> fields(record);
  fields.add_uint64(Record::kind, static_cast<std::uint64_t>(kind));
  fields.add_uint32(Record::checksum, checksum);
  fields.add_bytes(Record::data, data);
  const std::size_t padding = -record.size() % 8;
  std::array<unsigned char, 8> frame{};
  boost::endian::store_little_u56(frame.data(), record.size());
  frame.back() = padding == 0 ? 0 : 0x80 | padding;
  return std::string(frame.begin(), frame.end()) + record + std::string(padding, '\0');
}

}  // namespace

LogEnd read_log_end(const fs::path& data_folder) {
  const std::set<fs::path> files = files_in(data_folder / "member/wal", ".wal");
  const std::vector<fs::path> newest_first(files.rbegin(), files.rend());
  LogEnd end;
  for (const fs::path& path : newest_first) {
    const Segment segment = read_segment(path);
    if (end.member == 0) end = segment.end;
    if (segment.end.position.index > end.position.index) end.position = segment.end.position;
    if (segment.has_entry) break;
  }
  return end;
}

std::set<std::uint64_t> read_known_members(const fs::path& data_folder) {
  std::set<std::uint64_t> members;
  std::error_code ignored;
  for (const auto& file : fs::recursive_directory_iterator(data_folder / "member", ignored)) {
    if (file.path().extension() == ".wal") members.merge(read_segment(file.path()).members);
    if (file.path().extension() == ".snap") members.merge(members_in_snapshot(file.path()));
  }
  members.erase(0);
  return members;
}

// To replay changes that the snapshot has already does no harm.
std::vector<Voter> read_voters(const fs::path& data_folder) {
  std::map<std::uint64_t, std::string> changes;
  for (const fs::path& path : files_in(data_folder / "member/wal", ".wal"))
    changes = read_segment(path, changes).changes;
  const std::set<fs::path> snapshots = files_in(data_folder / "member/snap", ".snap");
  try {
    return replay(snapshots.empty() ? std::vector<Voter>() : voters_in_snapshot(*snapshots.rbegin()),
                  changes);
  } catch (const protozero::exception&) {
    return {};
  } catch (const Json::exception&) {
    return {};
  }
}

tl::expected<void, std::string> write_empty_log(const fs::path& data_folder, std::uint64_t cluster,
                                                std::uint64_t member) {
  std::string metadata;
  protozero::pbf_builder<Metadata> fields(metadata);
  fields.add_uint64(Metadata::member, member);
  fields.add_uint64(Metadata::cluster, cluster);
  const std::uint32_t checksum = extend(0, metadata);
  const fs::path path = data_folder / "member/wal/0000000000000000-0000000000000000.wal";
  try {
    fs::remove_all(data_folder / "member");
    fs::create_directories(path.parent_path());
    fs::permissions(data_folder / "member", fs::perms::owner_all);
    std::ofstream file(path, std::ios::binary);
    file << framed(Kind::checksum, 0, "") << framed(Kind::metadata, checksum, metadata)
         << framed(Kind::snapshot, checksum, "");
    if (!file.flush()) throw std::system_error(errno, std::generic_category());
    return {};
  } catch (const std::system_error& error) {
    return tl::unexpected(path.native() + ": " + error.code().message());
  }
}

}  // namespace vproc::etcd
