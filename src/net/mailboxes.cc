#include "net/mailboxes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>
#include <bit>
#include <cstring>
#include <span>

#include "net/greeting.h"

#include "os/impatience.h"

namespace vproc::net {
namespace {

// A mailbox is a few shelves of 64 cells. A packet takes a run of cells on one shelf, its length first.
constexpr std::size_t shelves = 32, cells_per_shelf = 64, cell_size = 256;
using Shelf = std::array<char, cells_per_shelf * cell_size>;
using Length = std::uint16_t;

constexpr std::size_t span_of_page_table = 2 << 20, most_far_spans = 96;
constexpr std::size_t shelves_between_rings = 4;

constexpr std::size_t cells_for(std::size_t bytes) {
  return (sizeof(Length) + bytes + cell_size - 1) / cell_size;
}
constexpr std::uint64_t run_of(std::size_t cells) { return ~std::uint64_t{0} >> (cells_per_shelf - cells); }

// The first cell of the run, or empty if the shelf has none so long.
std::optional<int> take_run(std::atomic<std::uint64_t>& taken, std::size_t cells) {
  for (std::uint64_t seen = taken.load(std::memory_order_relaxed);;) {
    std::uint64_t starts = ~seen;
    for (std::size_t i = 1; i < cells && starts != 0; ++i) starts &= ~seen >> i;
    if (starts == 0) return std::nullopt;
    const int first = std::countr_zero(starts);
    if (taken.compare_exchange_weak(seen, seen | run_of(cells) << first, std::memory_order_acquire))
      return first;
  }
}

int count_of(std::span<const std::uint32_t> blocks) {
  int count = 0;
  for (const std::uint32_t nodes : blocks) {
    if (nodes != 0) count += std::popcount(nodes);
  }
  return count;
}

// Nobody can guess it before it exists, and so make it first.
std::string name_for(const Credentials& credentials) {
  const Key key = credentials.lasting_name(fmt::format("mailboxes {}", wire_version));
  return fmt::format("/vproc-{}-{:02x}", ::geteuid(), fmt::join(std::span(key).first(8), ""));
}

}  // namespace

struct alignas(64) Mailboxes::Header {
  struct Cells {
    std::atomic<std::uint64_t> taken;
    std::atomic<std::uint64_t> ready;  // The first cell of each packet that is whole.
  };
  std::atomic<ViewNumber> since;
  std::atomic<bool> asleep;
  std::atomic<std::uint32_t> shelves_with_mail;
  std::atomic<bool> has_sleepers;
  std::array<Cells, shelves> cells;
  // The nodes that a busy writer has left for this one to wake.
  std::array<std::atomic<std::uint32_t>, std::tuple_size_v<Blocks>> sleepers;

  bool has_news() const { return shelves_with_mail != 0 || has_sleepers; }
};

// Every node's first shelf comes first, and is usually enough. So a writer's page tables stay small.
struct Mailboxes::Arena {
  std::array<Header, max_node + 1> headers;
  Turnstile turnstile;
  alignas(4096) std::array<std::array<Shelf, max_node + 1>, shelves> rows;
};

Outcome<std::unique_ptr<Mailboxes>> Mailboxes::open(boost::asio::io_context& loop, NodeId self,
                                                    const Credentials& credentials) {
  const std::string name = name_for(credentials);
  const Fd file(::shm_open(name.c_str(), O_RDWR | O_CREAT, 0600));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return system_failure("shared memory " + name);
  if (status.st_uid != ::geteuid() || (status.st_mode & 077) != 0) {
    return failure(fmt::format("shared memory {} is open to another user", name));
  }
  // Pages are reserved now, since touching one that the system cannot supply would kill the writer.
  bool reserved = ::ftruncate(file.get(), sizeof(Arena)) == 0 &&
                  ::fallocate(file.get(), 0, 0, offsetof(Arena, rows)) == 0;
  for (std::size_t shelf = 0; shelf < shelves && reserved; ++shelf) {
    const std::size_t offset =
        offsetof(Arena, rows) + (shelf * (max_node + 1) + number_of(self)) * sizeof(Shelf);
    reserved = ::fallocate(file.get(), 0, static_cast<off_t>(offset), sizeof(Shelf)) == 0;
  }
  void* memory = reserved ? ::mmap(nullptr, sizeof(Arena), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                          : MAP_FAILED;
  if (memory == MAP_FAILED) return system_failure("shared memory " + name);
  // A user's program is forked from the daemon, and a core dump would fill the holes.
  ::madvise(memory, sizeof(Arena), MADV_DONTFORK);
  ::madvise(memory, sizeof(Arena), MADV_DONTDUMP);
  ::madvise(memory, sizeof(Arena), MADV_RANDOM);

  std::unique_ptr<Mailboxes> mailboxes(new Mailboxes(loop, self, name, static_cast<Arena*>(memory)));
  const auto address = mailboxes->bell_of(self);
  const int bell = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (bell >= 0) mailboxes->bell_.assign(Bell(), bell);
  os::refuse_descriptors(bell);
  if (bell < 0 || ::bind(bell, address.data(), address.size()) != 0)
    return system_failure("the mailbox's bell");
  mailboxes->listen();
  return mailboxes;
}

void Mailboxes::remove(const Credentials& credentials) { ::shm_unlink(name_for(credentials).c_str()); }

Mailboxes::Mailboxes(boost::asio::io_context& loop, NodeId self, std::string name, Arena* arena)
    : self_(self), name_(std::move(name)), arena_(arena), bell_(loop), recheck_(loop) {}

Mailboxes::~Mailboxes() { ::munmap(arena_, sizeof(Arena)); }

// Linux hashes these names by a checksum, which would put decimal numbers on a few long chains.
Mailboxes::Bell::endpoint Mailboxes::bell_of(NodeId node) const {
  return '\0' + name_ + static_cast<char>(number_of(node) >> 8) + static_cast<char>(number_of(node));
}

// Nothing is reset for a new incarnation: a paused writer may still be filling the cells that it took.
void Mailboxes::serve(ViewNumber since) {
  Header& header = arena_->headers[number_of(self_)];
  header.since = since;
  header.shelves_with_mail = ~0U;  // An earlier daemon may have died while reading.
}

bool Mailboxes::reaches(Incarnation node) const {
  return arena_->headers[number_of(node.node)].since == node.since;
}

bool Mailboxes::is_behind(NodeId node) const {
  return std::popcount(arena_->headers[number_of(node)].shelves_with_mail.load()) > 1;
}

bool Mailboxes::send(Incarnation to, std::string_view packet) {
  Header& header = arena_->headers[number_of(to.node)];
  const std::size_t cells = cells_for(packet.size());
  if (cells > cells_per_shelf || !reaches(to)) return false;
  for (std::size_t shelf = 0; shelf < shelves; ++shelf) {
    const std::optional<int> first = take_run(header.cells[shelf].taken, cells);
    if (!first) continue;
    char* place = &arena_->rows[shelf][number_of(to.node)][*first * cell_size];
    if (shelf != 0) far_spans_.insert(reinterpret_cast<std::uintptr_t>(place) / span_of_page_table);
    const auto length = static_cast<Length>(packet.size());
    std::memcpy(place, &length, sizeof length);
    std::memcpy(place + sizeof length, packet.data(), length);
    header.cells[shelf].ready |= std::uint64_t{1} << *first;
    header.shelves_with_mail |= 1U << shelf;
    // We write and then look, and the reader says it sleeps and then looks, so one of us sees the other.
    if (header.asleep) sleepers_[number_of(to.node) / 32] |= 1U << number_of(to.node) % 32;
    // A reader that awaits its turn does not ask to be woken. Were its mailbox to fill, thousands would dial
    // it.
    if (shelf % shelves_between_rings == shelves_between_rings - 1 && *first == 0) ring(to.node);
    return true;
  }
  return false;
}

// Waking a node costs far more than writing to it, and a node that writes to many is usually the one that its
// job is waiting for. So it wakes one of them, which wakes the rest.
void Mailboxes::flush() {
  if (far_spans_.size() > most_far_spans) unmap_far_shelves();
  const Blocks sleepers = std::exchange(sleepers_, {});
  constexpr int most_alone = 4;
  if (count_of(sleepers) <= most_alone) return share_out(sleepers);
  entrust(sleepers);
}

// Each writer would come to have 4 MiB of page tables. The mail stays, and unlike a new mapping this takes no
// lock that other daemons need. Linux frees the tables themselves since 6.14.
void Mailboxes::unmap_far_shelves() {
  far_spans_.clear();
  ::madvise(&arena_->rows[1], sizeof(arena_->rows) - sizeof(arena_->rows[0]), MADV_DONTNEED);
}

// Of very many sleepers, one in each block wakes the rest of its block.
void Mailboxes::share_out(const Blocks& sleepers) {
  constexpr int most_unshared = 40;
  const bool are_many = count_of(sleepers) > most_unshared;
  for (std::size_t block = 0; block < sleepers.size(); ++block) {
    if (are_many && std::popcount(sleepers[block]) > 1) {
      Blocks one_block{};
      one_block[block] = sleepers[block];
      entrust(one_block);
    } else {
      rouse(block, sleepers[block]);
    }
  }
}

// The first of them gets the others to wake. In case it is paused or dead, we look again a moment later.
void Mailboxes::entrust(Blocks sleepers) {
  const std::size_t first_block = std::ranges::find_if(sleepers, std::identity()) - sleepers.begin();
  const int first = std::countr_zero(sleepers[first_block]);
  sleepers[first_block] &= ~(1U << first);
  Header& header = arena_->headers[first_block * 32 + first];
  for (std::size_t block = first_block; block < sleepers.size(); ++block) {
    if (sleepers[block] == 0) continue;
    header.sleepers[block] |= sleepers[block];
    entrusted_[block] |= sleepers[block];
  }
  header.has_sleepers = true;
  rouse(first_block, 1U << first);

  if (std::exchange(rechecking_, true)) return;
  recheck_.expires_after(2ms);
  recheck_.async_wait([this](boost::system::error_code cancelled) {
    if (cancelled) return;
    rechecking_ = false;
    for (std::size_t block = 0; block < entrusted_.size(); ++block)
      rouse(block, std::exchange(entrusted_[block], 0));
  });
}

void Mailboxes::rouse(std::size_t block, std::uint32_t nodes) {
  for (; nodes != 0; nodes &= nodes - 1) {
    const std::size_t node = block * 32 + std::countr_zero(nodes);
    Header& header = arena_->headers[node];
    if (header.asleep && header.has_news() && header.asleep.exchange(false)) ring(static_cast<NodeId>(node));
  }
}

void Mailboxes::receive(const std::function<void(std::string_view)>& on_packet) {
  Header& header = arena_->headers[number_of(self_)];
  if (header.has_sleepers && header.has_sleepers.exchange(false)) {
    Blocks sleepers{};
    for (std::size_t block = 0; block < sleepers.size(); ++block) {
      if (header.sleepers[block] != 0) sleepers[block] = header.sleepers[block].exchange(0);
    }
    share_out(sleepers);
  }
  if (header.shelves_with_mail == 0) return;
  for (std::uint32_t left = header.shelves_with_mail.exchange(0); left != 0; left &= left - 1) {
    const int shelf = std::countr_zero(left);
    std::uint64_t read = 0;
    for (std::uint64_t ready = header.cells[shelf].ready.exchange(0); ready != 0; ready &= ready - 1) {
      const int first = std::countr_zero(ready);
      const char* place = &arena_->rows[shelf][number_of(self_)][first * cell_size];
      Length length = 0;
      std::memcpy(&length, place, sizeof length);
      if (first + cells_for(length) > cells_per_shelf) continue;
      on_packet({place + sizeof length, length});
      read |= run_of(cells_for(length)) << first;
    }
    header.cells[shelf].taken &= ~read;
  }
}

bool Mailboxes::doze() {
  Header& header = arena_->headers[number_of(self_)];
  header.asleep = true;
  return !header.has_news();
}

void Mailboxes::wake() { arena_->headers[number_of(self_)].asleep.store(false, std::memory_order_relaxed); }

Turnstile& Mailboxes::turnstile() { return arena_->turnstile; }

void Mailboxes::listen() {
  static char ignored = 0;
  const int flags = os::can_refuse_descriptors() ? 0 : MSG_PEEK;
  bell_.async_receive(boost::asio::buffer(&ignored, 1), flags,
                      [this, flags](boost::system::error_code error, std::size_t) {
                        if (error) return;
                        if (flags == MSG_PEEK) {
                          const os::Impatience impatience;
                          ::recv(bell_.native_handle(), &ignored, 1, MSG_DONTWAIT);
                        }
                        listen();
                      });
}

// A ring counts against its socket until it is heard, so a socket that has rung many busy nodes is replaced.
void Mailboxes::ring(NodeId node) {
  const auto address = bell_of(node);
  const auto try_ring = [&] {
    return ::sendto(ringer_.get(), "", 1, 0, address.data(), address.size()) == 1;
  };
  if (ringer_ && (try_ring() || errno != EAGAIN)) return;
  ringer_ = Fd(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  try_ring();
}

}  // namespace vproc::net
