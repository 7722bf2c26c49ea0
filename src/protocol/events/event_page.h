#pragma once

// What the disks hold for `tenure events`. No safety rule depends on any of it.
//
// Each host ID has a log of numbered pages, which its holders write in turn. The newest page is
// the *head*. A full one moves to the ID's *ring*, where it overwrites the oldest.

#include <optional>
#include <string>
#include <vector>

#include "protocol/layout/filter.h"
#include "protocol/layout/header.h"

namespace tenure::events {

inline constexpr HostId kMaintenanceLog = 0;

struct Event {
  std::string kind;  // A word: see docs/reference/events.md.
  std::string host;  // The one that it happened to, if any.
  std::string text;
  std::string lease;
  uint64_t key = 0;  // Unless it is 0, events with the same key tell of the same thing.
  std::string by;    // The host that recorded it,
  WallTime time{};   // and what its clock said.

  bool operator==(const Event&) const = default;
};

inline uint64_t key_of(std::string_view facts) { return LeaseKey::of(facts).low; }

struct EventPage {
  // Returns false if the page is too full. An empty one takes any event, with its text cut short.
  bool add(Event event);
  EventPage next() const;
  bool is_behind(const EventPage& other) const;

  uint64_t number = 0;
  WallTime earlier{};  // The latest time of any event before this page, or 0 if there was none.
  std::vector<Event> events;
};

inline SectorNo slot_of(uint64_t page, Range ring) { return ring.first + page % ring.count; }

// Adds the event to the head of that ID's log. If that takes a new page, it returns the write that
// puts the full one in the ring.
std::optional<Extent> append_to(EventPage& head, const Event& event, const Cluster& cluster,
                                HostId id);

// Their checksums go by the cluster's origin, so pages outlive a maintenance.
Extent encode_page(const EventPage& page, const Cluster& cluster, SectorNo address);
std::optional<EventPage> decode_page(SectorView sector, const Cluster& cluster, SectorNo address);
// For a sector whose checksum has been checked.
EventPage decode_page(SectorView sector);

}  // namespace tenure::events
