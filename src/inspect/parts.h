#pragma once

// Which part of the format a sector is.

#include <optional>
#include <set>
#include <string>

#include "protocol/layout/header.h"
#include "tenure/types.h"

namespace tenure::inspect {

struct Part {
  enum class Kind {
    kHeader,
    kNonce,
    kDoor,
    kNotices,
    kMarks,
    kRecord,
    kPulse,
    kPage,
    kArea,
    kBell,
    kFlag,
    kNote,
    kTableNote,
    kReply,
    kCall,
    kGate,
    kOther
  };

  static Part at(const Layout& layout, SectorNo sector);
  // "door"
  std::string_view name() const;
  // "door of ID 7"
  std::string phrase() const;
  // In the place of a version.
  bool has_a_nonce() const {
    return kind == Kind::kNonce || (kind >= Kind::kBell && kind <= Kind::kCall);
  }

  Kind kind = Kind::kHeader;
  HostId id = 0;                  // Whose it is, if it is one ID's.
  std::optional<uint32_t> group;  // Of a row's flag or note, or of a call or its reply.
  std::optional<size_t> row;
};

// As is_intact, but for headers too.
bool is_sound(SectorView sector, ClusterId cluster, SectorNo address);

// Counts them all, and lists the first few.
void list_bad_sectors(const std::set<SectorNo>& bad, const Layout& layout, Status::Disk& disk);

// As people see them.
const char* name_of(Label::State state);
std::string cluster_name(ClusterId id);

}  // namespace tenure::inspect
