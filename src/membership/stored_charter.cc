#include "membership/stored_charter.h"

#include "stored/earlier_layouts.h"
#include "stored/format.h"

namespace vproc::stored {

using namespace membership;

template <>
constexpr auto fields<Capacity> = std::tuple{
    Field{1, &Capacity::cores},        Field{2, &Capacity::memory},       Field{3, &Capacity::tags},
    Field{4, &Capacity::copies_ahead}, Field{5, &Capacity::is_transient},
};
template <>
constexpr auto fields<Member> = std::tuple{
    Field{1, &Member::node},       Field{2, &Member::since},   Field{3, &Member::draining},
    Field{4, &Member::takes_work}, Field{5, &Member::machine}, Field{6, &Member::address},
    Field{7, &Member::capacity},
};
template <>
constexpr auto fields<Enrolment> = std::tuple{
    Field{1, &Enrolment::member},          Field{2, &Enrolment::nonce},        Field{3, &Enrolment::lease},
    Field{4, &Enrolment::is_beside_store}, Field{5, &Enrolment::alive},        Field{6, &Enrolment::fate},
    Field{7, &Enrolment::cut_off},         Field{8, &Enrolment::held_nothing}, Field{9, &Enrolment::changed},
    Field{10, &Enrolment::drain_reason},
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
    Field{10, &Charter::nodes},       NotStored{11, &Charter::protocol},
};

}  // namespace vproc::stored

namespace vproc::membership {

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

}  // namespace vproc::membership
