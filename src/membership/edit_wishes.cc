#include "membership/edit_wishes.h"

namespace vproc::membership {
namespace {

constexpr Duration life_of_edit = 2s;

bool has_tags_as_in(const RecordEdit& edit, const Member& member) {
  return std::ranges::all_of(
      edit.tags, [&](const auto& tag) { return member.capacity.tags.contains(tag.first) == tag.second; });
}

}  // namespace

// Tags that are already so are set again, which voids whatever a failed call has left on its way.
Result<ViewNumber> EditWishes::ask(const RecordEdit& edit, const std::string& machine) {
  const Charter& charter = context_.charter;
  const auto record = charter.nodes.find(edit.node);
  if (record == charter.nodes.end() || machine.empty()) return fail(Error::no_such_node);
  const Enrolment& enrolment = record->second;
  if (enrolment.member.machine != machine)
    return edit.forgets ? Result<ViewNumber>(enrolment.changed) : fail(Error::no_such_node);
  if (const auto objection = charter.objection_to(edit)) return fail(*objection);

  std::erase_if(asked_, [this](const Asked& asked) { return asked.until <= context_.now(); });
  auto asked = std::ranges::find_if(asked_, [&](const Asked& other) {
    return other.edit.node == edit.node && other.edit.forgets == edit.forgets && other.edit.tags == edit.tags;
  });
  if (asked == asked_.end()) asked = asked_.insert(asked, {edit});
  asked->until = context_.now() + life_of_edit;
  if (enrolment.changed <= asked->edit.made_in) return 0;
  if (!edit.forgets && has_tags_as_in(edit, enrolment.member)) return enrolment.changed;
  asked->edit.made_in = edit.made_in;
  return 0;
}

std::optional<RecordEdit> EditWishes::next() const {
  for (const auto& [edit, until] : asked_) {
    if (context_.now() < until && context_.charter.nodes.at(edit.node).changed <= edit.made_in) return edit;
  }
  return std::nullopt;
}

}  // namespace vproc::membership
