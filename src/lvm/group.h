#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lvm/activity.h"
#include "lvm/lock.h"
#include "lvm/physical_volumes.h"

namespace tenure::lvm {

// This host's locks in one volume group. Their leases are in an account of the daemon's, so they
// outlive lvmlockd. Any thread may call it.
//
// A lock that lvmlockd does not want, or does not know of, is a *leftover*. It stays for as long as
// its volume is active here, or a command runs that may have got it before lvmlockd forgot it.
class Group {
 public:
  static constexpr std::string_view kAccounts = "lvm/";
  static constexpr std::chrono::seconds kFollowLunsEvery{5};

  Group(const std::string& name, const std::string& socket);

  // Each host that has started the group shares this lease.
  const std::string& membership() const { return membership_; }
  bool is_started();
  // `cluster` is the one that the group belongs to. `host_id` is lvmlockd's, which needs it only to
  // find itself among the group's hosts.
  Expected<> start(const std::string& lock_volume, const std::string& cluster, uint64_t host_id);
  uint64_t host_id() const { return host_id_; }
  Expected<> stop();

  Expected<std::optional<Mode>> mode_of(const std::string& lock);
  // Takes it, or converts it. After a failure it has the mode that it had.
  Expected<> lock(const std::string& name, Mode mode);
  // Whatever the result, the lock is a leftover from then on.
  Expected<> unlock(const std::string& name);
  // Frees the leftovers that can go, and finishes what a failed call left half-way. Returns the
  // devices that keep the other leftovers. It does nothing if there can be none.
  Expected<std::vector<std::string>> sweep();
  // Guards any LUN that another host has added. It may wait for the group's arrays, but holds up no
  // other call meanwhile.
  void follow_luns();

 private:
  struct Wanted {
    Mode mode = Mode::kShared;
    std::optional<Mode> as_leftover;      // If it was one when lvmlockd asked for it.
    std::optional<std::string> failures;  // As in PhysicalVolumes, from before the grant.
    // It was a leftover share, and the command that has it alone cannot be activating the volume
    // so.
    bool is_passing = false;
  };

  Expected<Held> list() const;
  bool may_be_a_commands();
  bool may_be_active(const std::string& volume) const;
  void read_storage(bool is_recent = true);
  LeaseRequest on_storage() const;
  bool are_widened_for(const PhysicalVolumes& luns) const;
  Expected<> widen_volumes(const Held& held);
  Expected<> check_nobody_has(const std::string& mark) const;
  Expected<> share_luns(const Held& held);
  void free_departed_luns(const Held& held);
  Expected<> follow_growth(Mode metadata);
  bool has_volumes() const;
  bool have_others_followed(const std::set<std::string>& luns, const std::set<std::string>& added,
                            bool may_list_leases) const;
  bool may_have_volumes(const std::set<uint32_t>& hosts) const;
  Expected<> become(const Lock& lock, Mode mode, const Held& held);
  Expected<> become(const Lock& lock, Mode mode);
  bool has_written_cleanly(const Lock& lock, const Wanted& wanted) const;
  std::vector<std::string> with_unneeded(std::vector<std::string> leases, Held held) const;
  Expected<std::vector<std::string>> settle();

  const std::string name_;
  const std::string membership_;
  const Account account_;
  const std::string note_;  // See lun_note.h.
  std::atomic<uint64_t> host_id_ = 0;
  std::mutex mutex_;
  std::string lock_volume_;  // Empty unless it is started.
  std::string uuid_;         // Empty until it first is.
  PhysicalVolumes storage_;  // As it was last read.
  ImageDisks widened_to_;
  // The leases of its LUNs when the metadata was last locked, and of those that this host has
  // added. Until every host with volumes shares the latter, this one keeps all its shares, even
  // with no volume or after a stop.
  std::set<std::string> luns_before_;
  std::set<std::string> added_;
  std::chrono::steady_clock::time_point next_listing_;  // See `may_have_volumes`.
  std::set<std::string> unrivalled_;  // The marks that it has, and whose rivals it has seen free.
  std::map<std::string, Wanted> wanted_;
  Commands robbed_;       // Those that ran when lvmlockd dropped a lock that was in use.
  bool settled_ = false;  // The account has just what is wanted.
};

}  // namespace tenure::lvm
