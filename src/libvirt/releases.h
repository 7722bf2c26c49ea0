#pragma once

// The preloaded library stands in front of functions that are private to libvirt, and each release
// has new ways to reach an image. So a build starts guests and changes images only once it is
// qualified: `tenure libvirt qualify` has tried the guards on it, or it is of a release on which
// scripts/test-libvirt has passed. Guests that run keep their leases under any build.

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace tenure::libvirt {

// In a file, each field is a line, and so is each thing that is refused.
struct Standing {
  static constexpr std::string_view kQualified = "qualified";
  static constexpr std::string_view kUntried = "untried";
  static constexpr std::string_view kTooOld = "too old";

  std::string release;  // As in "12.9.0".
  std::string verdict;  // One of those, or else what failed.
  // Calls, such as "remoteDispatchDomainSave", and XPaths, such as "//varstore/@path".
  std::vector<std::string> refused;
};

struct Build {
  std::string release;
  std::filesystem::path library;

  // Where its qualification is kept. The name changes with its files, and with Tenure's version.
  std::filesystem::path record() const;
  Standing standing() const;
};

// The one that libvirtd would load now.
std::optional<Build> installed_build();

// A daemon of libvirt's keeps the standing that it had at its start: its files may be replaced
// under it, and the preloaded library cannot begin to guard halfway. This notes that standing for
// every user to read, and returns the note.
Result<std::string> note_standing(pid_t daemon);

struct Obstacle {
  std::string what;
  std::string remedy;
};
// What keeps this host's libvirt from starting any guest. Unset if the lock manager is off.
std::optional<Obstacle> obstacle_to_starts();
// What this host's libvirt refuses although it is qualified.
std::vector<std::string> refused_by_name();

// These pass if the lock manager is off. The XML is a guest's or a device's.
Result<> check_release(pid_t daemon);
Result<> check_known(const std::string& xml);

}  // namespace tenure::libvirt
