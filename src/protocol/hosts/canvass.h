#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/hosts/roster.h"

namespace tenure {

// Hears from hosts whether they reach a disk, which takes two renewals.
class Canvass {
 public:
  // Whether a pulse says that its host does, if it says either.
  using Question = std::function<std::optional<bool>(const Pulse&)>;

  // A host is waited for until its verdict.
  Canvass(Disks& disks, Roster& roster, Question question)
      : disks_(disks), roster_(roster), question_(std::move(question)) {}

  // Names one of the hosts that does, if any.
  Task<std::optional<std::string>> ask(std::vector<HostId> ids);
  // Names one that has yet to answer.
  std::string awaited() const;

 private:
  bool has_answered(HostId id);
  bool has_ended(HostId id) const { return !roster_.in_use(id) || roster_.record(id).left; }
  std::string name_of(HostId id) const;

  Disks& disks_;
  Roster& roster_;
  const Question question_;
  std::vector<HostId> awaited_;
  std::map<HostId, Stamp> first_seen_;
};

}  // namespace tenure
