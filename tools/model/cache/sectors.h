#pragma once

// What a disk holds. Each struct but Image is one sector, which is read and written whole.

#include <array>
#include <bitset>
#include <cstdint>

#include "base/time.h"

namespace tenure::model::cache {

inline constexpr int kMostDisks = 5;
inline constexpr int kRows = 2;
inline constexpr int kGroups = 3;
inline constexpr int kIdsInAGroup = 2;
inline constexpr int kIds = kGroups * kIdsInAGroup;
inline constexpr int kNames = 4;

template <typename T>
using ByDisk = std::array<T, kMostDisks>;
template <typename T>
using ByRow = std::array<T, kRows>;
template <typename T>
using ByGroup = std::array<T, kGroups>;
template <typename T>
using ById = std::array<T, kIds>;

using DiskSet = std::bitset<kMostDisks>;
using Ids = std::bitset<kIds>;
using Groups = std::bitset<kGroups>;
using Generation = int64_t;
using Nonce = uint64_t;

// A key is a name's fingerprint with a role: a reader's, or any other.
using Keys = std::bitset<2 * kNames>;

constexpr int row_of(int name) { return name % kRows; }
constexpr int group_of(int id) { return id / kIdsInAGroup; }

struct Stamp {
  auto operator<=>(const Stamp&) const = default;

  int incarnation = 0;
  int version = 0;
};

struct Entry {
  enum class State { kNone, kClaiming, kHeld, kOffered, kClosing };

  State state = State::kNone;
  bool shared = false;
  Generation generation = 0;
  Generation taken = 0;     // A *debt*: the offer that this ID took, while that may be open.
  Time bequest = kLongAgo;  // When the writes of an earlier holder of the ID will have drained.
};

// It stands for the record and the area together, which model/flush.pml shows to be read as one.
struct Record {
  Stamp stamp;
  Generation floor = 0;
  Generation highest = 0;
  bool unpaged = false;        // Some entry may have no slot that a flag has announced.
  ByRow<int> page_versions{};  // Or 0, for no page.
  std::array<Entry, kNames> entries;
};

struct Page {
  Stamp stamp;
  Generation floor = 0;
  Keys keys;
};

// A summary of one group's pages in one row. It is *fresh* while that cell's flag has its nonce.
struct Note {
  Nonce nonce = 0;
  Generation floor = 0;
  Keys keys;
};

// The same for all the records.
struct TableNote {
  Nonce nonce = 0;
  Ids unpaged;
};

struct Image {
  ByGroup<bool> gates{};
  Nonce table_flag = 0;
  TableNote table_note;
  ById<Record> records;
  ByRow<ById<Page>> pages;
  ByRow<ByGroup<Nonce>> flags{};
  ByRow<ByGroup<Note>> notes;
  ByGroup<Nonce> calls{};
  ByGroup<Nonce> replies{};
};

}  // namespace tenure::model::cache
