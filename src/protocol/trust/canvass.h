#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/trust/summons.h"

namespace tenure {

// Hears from hosts whether they reach a disk, which takes two renewals.
class Canvass {
 public:
  // Whether a pulse says that its host does, if it says either.
  using Question = std::function<std::optional<bool>(const Pulse&)>;

  // A host is waited for until its verdict. An answer to the summons is a quicker "no".
  Canvass(Disks& disks, Roster& roster, Question question, std::optional<Summons> summons = {})
      : disks_(disks), roster_(roster), question_(std::move(question)), summons_(summons) {}

  // Names one of the hosts that does, if any.
  Task<std::optional<std::string>> ask(std::vector<HostId> ids);
  // Names one that has yet to answer.
  std::string awaited() const;

 private:
  Task<std::optional<std::string>> glance();
  bool has_answered(HostId id);
  bool has_ended(HostId id) const { return !roster_.in_use(id) || roster_.record(id).left; }
  std::string name_of(HostId id) const;

  Disks& disks_;
  Roster& roster_;
  const Question question_;
  std::optional<Summons> summons_;
  std::vector<HostId> awaited_;
  std::map<HostId, Stamp> first_seen_;
};

}  // namespace tenure
