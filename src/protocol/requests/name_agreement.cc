#include "protocol/requests/name_agreement.h"

#include "protocol/requests/refusal.h"
#include "protocol/roster/rings.h"

namespace tenure {

Task<NameAgreement::Refusal> NameAgreement::reach(NameSet names) {
  if (member_.agreed_names().includes(names)) co_return std::nullopt;
  if (questions_.size() < 2 || questions_.back()->names != names)
    questions_.push_back(std::make_shared<Question>(names));
  const std::shared_ptr<Question> own = questions_.back();
  if (questions_.size() == 1) tasks_.spawn(answer_all());
  co_await answered_.until([&] { return own->answer.has_value(); });
  co_return *own->answer;
}

// It outlasts a caller that gives up, so that no names stay stated in vain.
Task<> NameAgreement::answer_all() {
  for (; !questions_.empty(); questions_.pop_front()) {
    Question& next = *questions_.front();
    next.answer = co_await compare(next.names);
    answered_.notify();
  }
}

Task<NameAgreement::Refusal> NameAgreement::compare(NameSet names) {
  constexpr Duration kLookAtProbationEvery = 100ms;
  const NameSet agreed = member_.agreed_names();
  if (agreed.includes(names)) co_return std::nullopt;
  if (!names.includes(agreed)) {
    co_return refused(
        "[image_names] has lost or changed a name since this host used it. Undo that edit, or have "
        "this host leave and join again");
  }
  while (roster_.is_on_probation()) co_await disks_.scheduler().sleep(kLookAtProbationEvery);
  // A host that is wrong must not get in the way of those that are right.
  if (Refusal refusal = co_await find_rival(names)) co_return refusal;
  co_await member_.state_names(names);
  Refusal refusal;
  if (disks_.scheduler().defends("names-are-read-after-they-are-stated"))
    refusal = co_await find_rival(names);
  if (refusal) co_await member_.state_names(agreed);
  member_.agree_on_stated_names();
  co_return refusal;
}

Task<NameAgreement::Refusal> NameAgreement::find_rival(NameSet names) {
  co_await roster_.read(disks_.layout().table(), From::kMajority);
  const std::vector<HostId> ids = roster_.live_ids();
  Ranges rings;
  co_await roster_.read(add_rings(rings, disks_.layout(), ids), From::kMajority);
  for (const HostId id : ids) {
    const Pulse& pulse = roster_.pulse(id);
    if (id == member_.id() || pulse.stamp.epoch < roster_.record(id).stamp.epoch ||
        pulse.image_names.includes(names) || names.includes(pulse.image_names))
      continue;
    co_return refused(fmt::format(
        "this host and host {} each have a line under [image_names] that the other lacks, so they "
        "could both write one image. Give every host the same names, even for storage that it "
        "lacks",
        roster_.record(id).host_name));
  }
  co_return std::nullopt;
}

}  // namespace tenure
