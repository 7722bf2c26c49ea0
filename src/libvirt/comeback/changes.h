#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// The calls that change one guest, as noted in /run by the processes that guard them. Each holds a
// shared lock throughout, and whoever publishes the definition holds it alone.
class Changes {
 public:
  Changes(const Libvirtd& libvirtd, const std::string& guest);

  Result<> begin(bool affects_disks);
  void end();

  // Waits until no call is open, and keeps new ones waiting.
  void hold_back();
  void let_in();

  // How many have begun. It never falls.
  uint64_t count() const;
  // Of those that affect disks. While calls are held back, such a one was interrupted.
  bool is_any_unended() const;

  // The guest has started, so the disks may have a definition of it.
  Result<> note_running() { return add_note("running"); }
  bool is_running() const;
  // Its QEMU has taken the rescue of that generation.
  Result<> note_rescue(uint64_t generation);
  uint64_t rescue() const;  // 0 for none.
  // A disk, by its target, that the guest has been asked to give up. It may do so at any time.
  Result<> note_unplug(const std::string& target) { return add_note("unplug-" + target); }
  void forget_unplug(const std::string& target);
  std::vector<std::string> unplugs() const;
  // The targets of the disks that its published definition may have.
  Result<> note_disks(const std::set<std::string>& targets);
  std::vector<std::string> disks() const { return notes_after("disk-"); }
  // For when its QEMU has ended.
  void forget_all();

 private:
  Result<> add_note(const std::string& name);
  std::vector<std::string> notes_after(std::string_view prefix) const;

  std::filesystem::path folder_;
  FileDescriptor lock_;  // It has a byte for each call.
};

}  // namespace tenure::libvirt
