#include "membership/stored_charter.h"

#include <fmt/core.h>

#include "membership/view_fence.h"
#include "stored/earlier_layouts.h"
#include "stored/format.h"

namespace vproc::stored {

using namespace membership;

template <>
constexpr auto fields<Capacity> = std::tuple{
    Field{1, &Capacity::cores},
    Field{2, &Capacity::memory},
    Field{3, &Capacity::tags},
    Field{4, &Capacity::copies_ahead},
    Field{5, &Capacity::is_transient},
    Field{6, &Capacity::devices},
    /* 7 is retired. */ Field{8, &Capacity::awaits_folders},
    Field{9, &Capacity::host},
};
template <>
constexpr auto fields<Member> = std::tuple{
    Field{1, &Member::node},       Field{2, &Member::since},   Field{3, &Member::draining},
    Field{4, &Member::takes_work}, Field{5, &Member::machine}, Field{6, &Member::address},
    Field{7, &Member::capacity},
};
template <>
constexpr auto fields<Enrolment> = std::tuple{
    Field{1, &Enrolment::member},     Field{2, &Enrolment::nonce},
    Field{3, &Enrolment::lease},      Field{4, &Enrolment::is_beside_store},
    Field{5, &Enrolment::alive},      Field{6, &Enrolment::fate},
    Field{7, &Enrolment::cut_off},    Field{8, &Enrolment::held_nothing},
    Field{9, &Enrolment::changed},    Field{10, &Enrolment::drain_reason},
    Field{11, &Enrolment::was_lossy}, Field{12, &Enrolment::tag_changes},
};
template <>
constexpr auto fields<Unnumbered> = std::tuple{
    Field{1, &Unnumbered::machine},
    Field{2, &Unnumbered::drain_reason},
    Field{3, &Unnumbered::tag_changes},
};
template <>
constexpr auto fields<FormerTerm> = std::tuple{
    Field{1, &FormerTerm::ended_by},
    Field{2, &FormerTerm::coordinators},
    Field{3, &FormerTerm::lease},
};
template <>
constexpr auto fields<Setting> = std::tuple{Field{1, &Setting::value}, Field{2, &Setting::changed}};
template <>
constexpr auto fields<Charter> = std::tuple{
    Field{1, &Charter::cluster},      Field{2, &Charter::number},           Field{3, &Charter::term},
    Field{4, &Charter::coordinators}, Field{5, &Charter::former},           Field{6, &Charter::lease},
    Field{7, &Charter::sound},        Field{8, &Charter::nearest_to_store}, Field{9, &Charter::settings},
    Field{10, &Charter::nodes},       NotStored{11, &Charter::protocol},    Field{12, &Charter::steady_seat},
    Field{13, &Charter::whole_in},    Field{14, &Charter::store_id},        Field{15, &Charter::unnumbered},
};

}  // namespace vproc::stored

namespace vproc::membership {
namespace {

// What a record has beyond this size is in sequels, which are filed under its view. etcd takes 1.5 MiB, and
// the largest farm has about five.
constexpr std::size_t volume_size = 1 << 20, most_sequels = 15;
constexpr std::size_t nodes_that_always_fit = 256;
constexpr const char* sequels_key = "view/record/sequels";  // Names the folder of those that count.
constexpr std::string_view sequels_root = "view/record/sequel/";

std::string folder_of_sequels(ViewNumber view) { return fmt::format("{}{}/", sequels_root, view); }

// Also removes any that a rival for this view has left.
void add_sequels(std::vector<Store::Entry>& writes, ViewNumber view, std::string_view record) {
  for (std::size_t index = 1; index <= most_sequels; ++index) {
    writes.push_back({folder_of_sequels(view) + std::to_string(index)});
    if (index * volume_size < record.size())
      writes.back().value = record.substr(index * volume_size, volume_size);
  }
}

std::string whole_record(const Store::Entries& entries) {
  std::string record = entries.at(record_key);
  if (!entries.contains(sequels_key)) return record;
  for (std::size_t index = 1; index <= most_sequels; ++index) {
    const auto sequel = entries.find(entries.at(sequels_key) + std::to_string(index));
    if (sequel != entries.end()) record += sequel->second;
  }
  return record;
}

}  // namespace

std::string encode_stored_charter(const Charter& charter) {
  return encode(charter.protocol) + stored::write(charter);
}

std::optional<Charter> decode_stored_charter(std::string_view record) {
  Reader in(record);
  const auto protocol = in.take<std::uint32_t>();
  std::optional<Charter> charter = stored::read<Charter>(stored::upgrade_charter(protocol, in.rest()));
  if (charter) charter->protocol = protocol;
  return charter;
}

std::vector<Store::Entry> writes_of_whole(Charter& charter) {
  const ViewNumber replaced = std::exchange(charter.whole_in, charter.number);
  const std::string record = encode_stored_charter(charter);
  const bool has_sequels = record.size() > volume_size;
  std::vector<Store::Entry> writes{
      view_fence(charter.number), {record_key, record.substr(0, volume_size)}, {changes_key}, {sequels_key}};
  if (has_sequels) writes.back().value = folder_of_sequels(charter.number);
  if (!has_sequels && charter.nodes.size() <= nodes_that_always_fit) return writes;
  add_sequels(writes, charter.number, record);
  if (replaced != charter.number) add_sequels(writes, replaced, "");
  return writes;
}

// The changes grow with each view, and the whole is written once they are a sixteenth of it.
std::vector<Store::Entry> writes_of_successor(Charter& next) {
  if (!is_stored_in_parts(next)) return writes_of_whole(next);
  const Charter changes = next.changes_since(next.whole_in);
  if (changes.nodes.size() * 16 > next.nodes.size()) return writes_of_whole(next);
  std::vector<Store::Entry> writes{view_fence(next.number), {changes_key, encode_stored_charter(changes)}};
  if (next.nodes.size() > nodes_that_always_fit) add_sequels(writes, next.number, "");
  return writes;
}

// A rival for the same view writes to the same keys, so the last step checks a digest of each sequel.
std::vector<Store::Transaction> in_steps(Store::Transaction swap) {
  std::vector<Store::Transaction> steps;
  Store::Transaction last{.expected = swap.expected};
  for (Store::Entry& write : swap.writes) {
    if (!write.value || !write.key.starts_with(sequels_root)) {
      last.writes.push_back(std::move(write));
      continue;
    }
    const Store::Entry digest{fmt::format("view/sequel-digests/{}", steps.size() + 1),
                              std::to_string(std::hash<std::string>()(*write.value))};
    last.expected.push_back(digest);
    steps.push_back({.expected = swap.expected, .writes = {std::move(write), digest}});
  }
  steps.push_back(std::move(last));
  return steps;
}

bool is_stored_in_parts(const Charter& charter) { return charter.nodes.size() > 64; }

std::optional<Charter> charter_in(const Store::Entries& entries) {
  if (!entries.contains(record_key)) return Charter{};
  std::optional<Charter> charter = decode_stored_charter(whole_record(entries));
  if (!charter || !charter->is_well_formed()) return std::nullopt;
  if (!entries.contains(changes_key)) return charter;
  std::optional<Charter> changes = changes_in(entries, *charter);
  if (!changes) return std::nullopt;
  charter->take(std::move(*changes));
  return charter;
}

std::optional<Charter> changes_in(const Store::Entries& entries, const Charter& earlier) {
  const auto found = entries.find(changes_key);
  std::optional<Charter> changes =
      found != entries.end() ? decode_stored_charter(found->second) : std::nullopt;
  const bool follows = changes && changes->cluster == earlier.cluster &&
                       changes->protocol == earlier.protocol && changes->whole_in <= earlier.number &&
                       changes->number > earlier.number;
  return follows && earlier.can_take(*changes) ? std::move(changes) : std::nullopt;
}

}  // namespace vproc::membership
