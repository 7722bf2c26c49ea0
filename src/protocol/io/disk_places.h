#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/scheduler.h"
#include "protocol/io/movable_disk.h"
#include "protocol/layout/address_book.h"
#include "protocol/layout/header.h"

namespace tenure {

// This host's disks, and how it finds those that have been added or replaced since its list was
// written. It reads the AddressBook on the disks that it has, and on those that the book leads to.
// It writes nothing.
class DiskPlaces {
 public:
  // A disk is opened first to look at it, and then again for the host's own use.
  enum class Use { kLook, kOwn };
  using Opened = Result<std::unique_ptr<Disk>>;

  struct Host {
    std::function<Task<Opened>(size_t place, std::string address, Use)> open;
    // What takes the place of "{name}" in an address, for an array that has an export for each
    // host.
    std::string name;
    // Whether this host has been in that cluster before.
    std::function<bool(const Cluster&)> knows = [](const Cluster&) { return false; };
    // Runs as a place gets its new disk, or loses it, before any request can go there.
    std::function<void(size_t place)> moved = [](size_t) {};
  };

  DiskPlaces(Scheduler& scheduler, std::vector<std::unique_ptr<Disk>> listed, Host host);

  Disk& operator[](size_t place) { return places_.at(place).disk; }
  // Up to the last place that has a disk.
  std::vector<Disk*> pointers();
  std::vector<std::string> addresses();
  // For a look, or to format it. Its address stays as it is given, as that is for every host.
  Task<Opened> open(size_t place, std::string address);
  bool is_at(size_t place, const std::string& address) const {
    return places_.at(place).disk.address() == spell(address);
  }

  // Moves each place whose newest disk is found elsewhere. `origin` is the cluster's, if known.
  // While a majority answers and none has moved, that takes three small reads of each.
  // Returns the places that the cluster seems to have, or none if that cannot be told.
  Task<DiskSet> follow(std::optional<ClusterId> origin);
  // For a place that the cluster no longer has.
  void vacate(size_t place);
  // Why this host has not gone where the book says that the disk is, if so.
  const std::string& trouble(size_t place) const { return places_.at(place).trouble; }

 private:
  struct Place {
    explicit Place(Scheduler& scheduler) : disk(scheduler) {}

    MovableDisk disk;
    // A stalled disk gets no second read until the first has ended.
    std::shared_ptr<bool> is_asked = std::make_shared<bool>();
    std::string trouble;
  };
  // What one disk says.
  struct Sight {
    Label label;
    Buffer book;
    std::array<uint32_t, kMaxDisks> copies{};  // As in its marks.
    Step step;                                 // The newest there.
  };
  // What all the cluster's disks that were seen say.
  struct Survey {
    ClusterId origin = 0;
    Cluster latest;  // Of its revisions.
    AddressBook book;
    std::array<uint32_t, kMaxDisks> copies{};
    Step step;
    DiskSet places;  // Under that step.

    void add(const Sight& sight);
    bool is_newest(const Label& label, size_t place) const;
  };
  using Sights = std::array<std::optional<Sight>, kMaxDisks>;

  std::string spell(std::string address) const;
  Task<Result<Sight>> look_at(Disk& disk, std::shared_ptr<bool> is_asked);
  Task<Sights> look_at_own(std::optional<ClusterId> origin);
  std::optional<ClusterId> origin_of(const Sights& sights);
  Task<Result<Sight>> visit(size_t place, std::string address);
  Task<Result<>> move(size_t place, const Survey& survey, const Result<Sight>& there);

  Scheduler& scheduler_;
  Host host_;
  std::deque<Place> places_;
};

}  // namespace tenure
