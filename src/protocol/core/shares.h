#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "protocol/core/membership.h"
#include "protocol/core/share_takers.h"

namespace tenure {

// The leases that this host shares. All of a lease's readers and offers here rest on one entry,
// which stays until the last of them has ended.
class Shares {
 public:
  using Done = std::function<void()>;
  // Told when the entry may go. It is to call `done` once it has.
  using OnEnded = std::function<void(const std::string& lease, Done done)>;

  Shares(Disks& disks, Membership& member, OnEnded on_ended)
      : disks_(disks), member_(member), on_ended_(std::move(on_ended)) {}

  // The generation with which this host shares the lease, or 0.
  Generation generation(const std::string& lease) const;
  // Whether it has readers that may still write, or open offers.
  bool in_use(const std::string& lease) const;
  NamedDisks image_disks(const std::string& lease) const { return find(lease).image_disks; }

  // The entry must be written already.
  void add_reader(const std::string& lease, Generation generation, DiskSet image_disks,
                  uint32_t pid, uint32_t user);
  // The caller writes the entry.
  void add_image_disks(const std::string& lease, DiskSet more) {
    shares_.at(lease).image_disks.all |= more;
    note(lease);
  }
  bool has_reader(const std::string& lease) const;
  // These two need a reader.
  void release(const std::string& lease, Done done);
  void offer(const std::string& lease, uint32_t user, Done done);
  bool may_present(const std::string& lease, uint32_t user) const;
  // Or may once a reader of its own has offered the share.
  bool may_hope_to_present(const std::string& lease, uint32_t user) const;
  // Returns false, and drops `done`, if there is no such offer.
  bool close_offer(const std::string& lease, Generation generation, Done done);

  // Takes up what the last daemon had. Returns its readers and offers.
  std::vector<Kept> resume();

 private:
  struct Share {
    Generation generation = 0;
    NamedDisks image_disks;  // Of every reader so far.
    size_t readers = 0;
    size_t offers = 0;
    size_t closing = 0;        // Offers that a majority may still show.
    ShareTakers takers;        // While it has offers.
    std::set<uint32_t> users;  // Of every reader so far, unless it is an earlier daemon's.
    bool is_inherited = false;
  };

  const Share& find(const std::string& lease) const;
  void note(const std::string& lease);
  void show_offers(const std::string& lease);
  Task<> close(std::string lease, Done done);
  void end_if_unused(const std::string& lease, Done done);
  Task<> offered(Done done);
  Task<> soon(Done done);

  Disks& disks_;
  Membership& member_;
  OnEnded on_ended_;
  std::map<std::string, Share> shares_;
  Tasks tasks_;
};

}  // namespace tenure
