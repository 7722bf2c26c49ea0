#pragma once

// One of lvmlockd's locks, as two leases: its own, and a *gate*.
//
//     exclusive   holds both alone
//     shared      takes a share of both. A volume's lasts, so it gives the gate back for its place.
//
// A lease changes its mode only by a release. A conversion holds the gate alone meanwhile, so
// nobody else gets the lock in either mode, and a conversion that fails can go back.

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/account.h"

namespace tenure::lvm {

enum class Mode : uint8_t { kShared, kExclusive };
using Held = std::map<std::string, Mode>;  // An account's leases.

struct Lock {
  enum class Kind : uint8_t { kGlobal, kMetadata, kVolume };
  static constexpr const char* kMetadataName = "VGLK";
  // Longer than a rival keeps the lease while it waits for the gate, and than a drain.
  static constexpr std::chrono::seconds kLongWait{15};

  // `name` is lvmlockd's: a volume's UUID, or a fixed word.
  Lock(const std::string& group, const std::string& name);
  // The name of the lock that has that lease or gate, if any has.
  static std::optional<std::string> name_in(std::string_view lease);

  // A conversion that was cut short counts as exclusive once it has given up its share.
  std::optional<Mode> mode_in(const Held& held) const;
  // Whether the group's physical volumes may be written under it.
  bool writes(Mode mode) const {
    return kind == Kind::kVolume || (kind == Kind::kMetadata && mode == Mode::kExclusive);
  }
  bool keeps_gate(Mode mode) const { return mode == Mode::kExclusive || kind != Kind::kVolume; }
  bool is_settled(const Held& held, Mode mode) const;
  // For a lock that is held. If it lacks one of the image disks of `like`, it is granted anew,
  // behind its gate as in a conversion.
  Expected<> widen(const Account& account, const Held& held, LeaseRequest like) const;
  // From any state, even one that an earlier call left half-way. `like` has the image and its
  // disks.
  Expected<> become(Mode mode, const Account& account, const Held& held, LeaseRequest like) const;

  Kind kind;
  std::string lease;
  std::string gate;
  bool is_admitted = false;  // No cordon refuses it afresh.
};

}  // namespace tenure::lvm
