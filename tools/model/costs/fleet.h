#pragma once

#include <bitset>

#include "model/costs/array.h"

namespace tenure::model::costs {

using Groups = std::bitset<512>;

struct Shape {
  int hosts = 2000;
  int leases = 150;   // Of the average host.
  bool even = false;  // Otherwise lognormal, with 2,000 on the densest host.
  int rows = 48;
  int group = 64;       // IDs in one.
  double ids = 4. / 3;  // In open groups, for each host.
  double speed = 1;
  double latency_ms = 0.5;
  double rate = 3000;  // Acquires a second, in the loads that have a fixed rate.
  bool eager = false;  // A grant also writes the record, and a release the record and the entry.
  uint64_t seed = 1;
};

struct Name {
  int row = 0;
  Groups shown_in;   // Those with a slot that does not stand in the way, such as a dead holder's.
  uint64_t hot = 0;  // Its bit in a Cell, if it passes from host to host.
  bool reads_entry = false;  // Behind such a slot.
  std::function<void()> on_grant;
};

// What the disk has for one row of one group. Only hot names are followed one by one.
struct Cell {
  struct Note {
    uint64_t nonce = 0;
    uint64_t hot = 0;
  };
  uint64_t flag = 0;
  Time flagged;
  Note note;
  uint64_t hot = 0;  // In its pages.
};

struct Group {
  double false_match = 0;  // Of one name with one of its notes.
  uint64_t call = 0;
  uint64_t reply = 0;
};

struct Host {
  static constexpr double kMostWindow = 24;

  Port port;
  int group = 0;
  int leases = 0;
  double false_match = 0;  // Of one name with a filter of all its leases.
  std::vector<Name> wanted;
  bool busy = false;
  double window = kMostWindow;  // Rows in flight, for the design that paces those.
};

// The hosts and one array. Every array gets the same requests, so one stands for all.
struct Fleet {
  explicit Fleet(const Shape& shape);

  Cell& cell(int row, int group) { return cells[row * groups.size() + group]; }

  const Shape shape;
  VirtualTime time{shape.seed};
  Array array{time, shape.speed, from_seconds(shape.latency_ms / 1000)};
  std::vector<Host> hosts;
  std::vector<Group> groups;
  std::vector<Cell> cells;
  Tasks tasks;
};

constexpr int area_sectors(int entries) {
  constexpr int kEntriesPerSector = 6;
  return (entries + kEntriesPerSector - 1) / kEntriesPerSector;
}

}  // namespace tenure::model::costs
