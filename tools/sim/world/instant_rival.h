#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/layout/cell.h"
#include "protocol/layout/record.h"
#include "sim/world/clients.h"

namespace tenure::sim {

class World;

// A real rival seldom reads just the wrong disks at just the wrong time. So after each write this
// asks, of the disks as they are, whether any majority that counts would hide a holder, the last
// generation or the taking of an open offer. It shares no code with the hosts' search.
class InstantRival {
 public:
  explicit InstantRival(World& world);
  InstantRival(const InstantRival&) = delete;
  ~InstantRival();

  void note_grant(BootName boot, HostId id, const Ask& ask, Generation generation);
  void note_sending(const Request& write);
  void note_write(DiskNumber disk, const Request& write);
  // No voucher for that disk counts until its connections have broken.
  void note_unseen_loss(DiskNumber disk);

  // The disks whose cache some host has vouched for, since they last broke their connections.
  DiskSet cached(bool fully = true) const {
    return vouched(fully ? &Vouchers::cache : &Vouchers::blind_cache);
  }

 private:
  struct Grant {
    BootName boot;
    HostId id = 0;
    ImageTag tag;
    LeaseKey key;
    // The offer that it took, until that is known to be closed.
    Generation presents = 0;
    HostId givers_id = 0;
  };
  struct Vouchers {
    uint32_t session = 0;
    bool are_void = false;
    bool records = false;
    bool blind_cache = false;
    bool cache = false;
    std::map<SectorNo, Stamp> first_pulses;
  };

  void note_pulse(DiskNumber disk, const Request& write);
  void note_notices(const Request& write);
  void check_all();
  void check(Grant& grant);
  void require_shown(const Grant& grant, DiskSet disks, Generation telling, std::string_view what);

  DiskSet vouched(bool Vouchers::* kind) const;
  bool is_held(const Grant& grant) const;
  bool may_still_write(const Grant& grant) const;
  std::optional<Record> giver_with_the_offer(const Grant& grant) const;
  bool is_posted(HostId id) const;
  bool is_shut_out(DiskNumber disk, HostId id) const;
  std::optional<Generation> floor_if_passed(DiskNumber disk, const Grant& grant) const;
  // Null if it is bad.
  Buffer read(DiskNumber disk, SectorNo sector) const;

  World& world_;
  const Layout layout_;
  const ClusterId cluster_;
  // For each lease: the last two writers, and the readers since the first of those.
  std::array<std::map<std::string, std::vector<Grant>>, Layout::kRows> grants_;
  std::array<Vouchers, kMaxDisks> vouchers_;
  std::map<HostId, Epoch> laggards_;
};

}  // namespace tenure::sim
