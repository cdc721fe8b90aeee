#include "etcd/database.h"

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <fstream>
#include <stdexcept>

namespace vproc::etcd {
namespace {

// These are laid out as bbolt defines them, in the machine's byte order.
struct PageHead {
  std::uint64_t id;
  std::uint16_t flags, count;
  std::uint32_t overflow;  // How many more pages it covers.
};
struct Bucket {
  std::uint64_t root;  // If 0, its only page follows.
  std::uint64_t sequence;
};
struct Meta {
  std::uint32_t magic, version, page_size, flags;
  Bucket buckets;
  std::uint64_t free_list, pages, transaction, checksum;
};
struct BranchItem {
  std::uint32_t key_offset, key_size;
  std::uint64_t page;
};
struct LeafItem {
  std::uint32_t flags, key_offset, key_size, value_size;
};

constexpr std::uint16_t branch_flag = 1;
constexpr int max_depth = 16;
constexpr std::uint64_t max_page = 64 << 20;

// Whatever is damaged or missing is std::out_of_range.
template <class T>
T load(std::string_view bytes, std::size_t offset = 0) {
  if (bytes.substr(offset).size() < sizeof(T)) throw std::out_of_range("cut short");
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

std::uint64_t fnv1a(std::string_view bytes) {
  std::uint64_t sum = 0xcbf29ce484222325;
  for (const unsigned char byte : bytes) sum = (sum ^ byte) * 0x100000001b3;
  return sum;
}

class Database {
 public:
  // Of the first two pages, the later one that is whole counts.
  explicit Database(const std::filesystem::path& path) : file_(path, std::ios::binary) {
    constexpr std::size_t length = sizeof(PageHead) + sizeof(Meta);
    for (const std::uint32_t offset : {0U, load<Meta>(read(0, length), sizeof(PageHead)).page_size}) {
      const std::string bytes = read(offset, length).substr(sizeof(PageHead));
      const auto meta = load<Meta>(bytes);
      const bool is_whole = meta.checksum == fnv1a(bytes.substr(0, offsetof(Meta, checksum)));
      if (is_whole && meta.transaction >= meta_.transaction) meta_ = meta;
    }
  }

  std::string get(std::string_view bucket_name, std::string_view key) {
    const std::string bucket = find(read_page(meta_.buckets.root), bucket_name);
    const std::uint64_t root = load<Bucket>(bucket).root;
    return find(root == 0 ? bucket.substr(sizeof(Bucket)) : read_page(root), key);
  }

 private:
  std::string read(std::uint64_t offset, std::uint64_t length) {
    if (length > max_page) throw std::out_of_range("too long");
    std::string bytes(length, '\0');
    if (!file_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes)))
      throw std::out_of_range("cut short");
    return bytes;
  }

  std::string read_page(std::uint64_t id) {
    const auto head = load<PageHead>(read(id * meta_.page_size, sizeof(PageHead)));
    return read(id * meta_.page_size, (head.overflow + 1ULL) * meta_.page_size);
  }

  static std::uint64_t child_with(std::string_view branch, std::string_view key) {
    std::uint64_t child = 0;
    for (std::size_t index = 0; index < load<PageHead>(branch).count; ++index) {
      const std::size_t at = sizeof(PageHead) + index * sizeof(BranchItem);
      const auto item = load<BranchItem>(branch, at);
      if (index == 0 || branch.substr(at + item.key_offset, item.key_size) <= key) child = item.page;
    }
    return child;
  }

  std::string find(std::string page, std::string_view key) {
    for (int depth = 0; load<PageHead>(page).flags == branch_flag; ++depth) {
      if (depth == max_depth) throw std::out_of_range("too deep");
      page = read_page(child_with(page, key));
    }
    for (std::size_t index = 0; index < load<PageHead>(page).count; ++index) {
      const std::size_t at = sizeof(PageHead) + index * sizeof(LeafItem);
      const auto item = load<LeafItem>(page, at);
      if (page.substr(at + item.key_offset, item.key_size) == key)
        return page.substr(at + item.key_offset + item.key_size, item.value_size);
    }
    throw std::out_of_range("no such key");
  }

  std::ifstream file_;
  Meta meta_{};
};

}  // namespace

std::uint64_t read_applied_index(const std::filesystem::path& data_folder) {
  try {
    const std::string value = Database(database_in(data_folder)).get("meta", "consistent_index");
    return boost::endian::big_to_native(load<std::uint64_t>(value));
  } catch (const std::out_of_range&) {
    return 0;
  }
}

}  // namespace vproc::etcd
