#include "protocol/core/sightings_notes.h"

#include <algorithm>

namespace tenure {
namespace {

// More than a lookout watches. It saw the rest long ago.
constexpr size_t kMostNoted = 256;

struct Sighting {
  uint64_t id;
  Renewals::Note renewals;
};
static_assert(std::has_unique_object_representations_v<Sighting>);

}  // namespace

void note_sightings(const Roster& roster, Notebook& notebook) {
  std::vector<HostId> ids;
  for (HostId id = 1; id <= roster.size(); ++id) {
    if (roster.verdict_due(id) != kNever) ids.push_back(id);
  }
  if (ids.size() > kMostNoted) {
    std::ranges::nth_element(ids, ids.begin() + kMostNoted, std::greater(),
                             [&](HostId id) { return roster.verdict_due(id); });
    ids.resize(kMostNoted);
  }
  std::string text;
  for (const HostId id : ids) {
    const Sighting sighting{id, roster.renewals(id).note()};
    text.append(reinterpret_cast<const char*>(&sighting), sizeof sighting);
  }
  notebook.put(Notebook::Kind::kSightings, "", text);
}

void resume_sightings(Roster& roster, const Notebook& notebook) {
  std::string_view text;
  notebook.inherited(Notebook::Kind::kSightings)[""].get(text);
  for (Sighting sighting{}; text.size() >= sizeof sighting; text.remove_prefix(sizeof sighting)) {
    text.copy(reinterpret_cast<char*>(&sighting), sizeof sighting);
    if (sighting.id >= 1 && sighting.id <= roster.size())
      roster.renewals(sighting.id) = Renewals(sighting.renewals);
  }
}

}  // namespace tenure
