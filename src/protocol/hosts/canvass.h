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

  // A host is waited for until its verdict. What it has seen since `since`, by the generation
  // clock, is an answer already.
  Canvass(Disks& disks, Roster& roster, Question question, std::optional<Generation> since = {})
      : disks_(disks), roster_(roster), question_(std::move(question)), since_(since) {}

  // A denial in every copy of a host's newest pulse is an answer too, if it is dated after `since`.
  void take_denials(Generation since) { denials_since_ = since; }

  // Names one of the hosts that does, if any.
  Task<std::optional<std::string>> ask(std::vector<HostId> ids);
  // The same, of those that have answered already.
  Task<std::optional<std::string>> glance(std::vector<HostId> ids);
  bool is_complete() const { return awaited_.empty(); }
  // Names one that has yet to answer.
  std::string awaited() const;

 private:
  bool has_answered(HostId id);
  bool has_denied(const Reading& rings, HostId id) const;
  bool has_ended(HostId id) const { return !roster_.in_use(id) || roster_.record(id).left; }
  std::string name_of(HostId id) const;

  Disks& disks_;
  Roster& roster_;
  const Question question_;
  const std::optional<Generation> since_;
  std::optional<Generation> denials_since_;
  std::vector<HostId> awaited_;
  std::map<HostId, Stamp> first_seen_;
};

}  // namespace tenure
