#include "protocol/requests/directory.h"

#include <gmock/gmock.h>

namespace tenure {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

Entry value(Generation generation, Generation published, std::string_view text) {
  return {"e", EntryState::kValue, generation, published, 0, false, text};
}

// Each list is one host's area.
LeaseStatus status_from(const std::vector<std::vector<Entry>>& areas) {
  Directory directory;
  HostId id = 0;
  for (const std::vector<Entry>& entries : areas) directory.add({++id}, entries);
  return directory.report({"e"}).at(0);
}

TEST(Directory, GivesNoValueFromAnotherTerm) {
  const Entry held{.lease = "e", .state = EntryState::kHeld, .generation = 7, .has_value = true};
  EXPECT_EQ(status_from({{value(5, 4, "old"), held, value(9, 8, "next")}}).value, "");
  EXPECT_EQ(status_from({{value(7, 8, "b"), held, value(7, 6, "a")}}).value, "b");
}

TEST(Directory, BelievesTheNewerOfAReaderAndAWriter) {
  const std::vector<Entry> early{{"e", EntryState::kSharing, 1}};
  const std::vector<Entry> writer{{"e", EntryState::kHeld, 2}};
  const std::vector<Entry> late{{"e", EntryState::kOfferingShare, 3}};
  for (const LeaseStatus& status : {status_from({early, writer}), status_from({writer, early})}) {
    EXPECT_EQ(status.holder.value().generation, 2);
    EXPECT_THAT(status.readers, IsEmpty());
  }
  for (const LeaseStatus& status :
       {status_from({early, late, writer}), status_from({writer, late})}) {
    EXPECT_FALSE(status.holder);
    EXPECT_THAT(status.readers, ElementsAre(Field(&Holder::generation, 3)));
  }
}

// Its host has asked for the lease again, and the record that says so has landed first.
TEST(Directory, KeepsAnAbandonedEntryUntilTheClaimThatReplacesItCanBeRead) {
  const Area area{
      .up_to_date = false,
      .entries = {{.lease = "e", .state = EntryState::kHeld, .phase = Phase::kAbandoned}}};
  EXPECT_THAT(current_entries(area, Filter()), IsEmpty());
  Filter claiming;
  claiming.add(Filter::positions(LeaseKey::of("e"), EntryState::kClaimingShare));
  EXPECT_EQ(current_entries(area, claiming).size(), 1);
}

}  // namespace
}  // namespace tenure
