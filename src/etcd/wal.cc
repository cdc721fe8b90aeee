#include "etcd/wal.h"

#include <array>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <optional>
#include <set>

#include "etcd/fields.h"

namespace vproc::etcd {
namespace {

namespace fs = std::filesystem;

// The numbers of the fields and of the kinds of record, as etcd's walpb and raftpb define them.
enum class Record : Tag { kind = 1, checksum = 2, data = 3 };
enum class Metadata : Tag { member = 1, cluster = 2 };
enum class Entry : Tag { term = 2, index = 3 };
enum class Snapshot : Tag { index = 1, term = 2 };
enum class Kind : std::uint64_t { metadata = 1, entry = 2, checksum = 4, snapshot = 5 };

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
    }
    if (kind == Kind::snapshot && number_in(data, Snapshot::index) != 0) end.has_snapshot = true;
    // The member's own snapshots lie within its log, and those that a leader sent lie beyond it.
    if (kind == Kind::snapshot && number_in(data, Snapshot::index) > end.position.index)
      end.position = {number_in(data, Snapshot::term), number_in(data, Snapshot::index)};
    return true;
  }
};

Segment read_segment(const fs::path& path) {
  Segment segment{.end = {.file = path}};
  std::ifstream file(path, std::ios::binary);
  try {
    auto record = read_record(file);
    while (record && segment.take(*record)) record = read_record(file);
    return segment;
  } catch (const protozero::exception&) {
    return segment;
  }
}

}  // namespace

LogEnd read_log_end(const fs::path& data_folder) {
  std::set<fs::path, std::greater<>> newest_first;  // Their names put them in order.
  std::error_code ignored;
  for (const auto& file : fs::directory_iterator(data_folder / "member/wal", ignored)) {
    if (file.path().extension() == ".wal") newest_first.insert(file.path());
  }
  LogEnd end;
  for (const fs::path& path : newest_first) {
    const Segment segment = read_segment(path);
    if (end.member == 0) end = segment.end;
    if (segment.end.position.index > end.position.index) end.position = segment.end.position;
    if (segment.has_entry) break;
  }
  return end;
}

}  // namespace vproc::etcd
