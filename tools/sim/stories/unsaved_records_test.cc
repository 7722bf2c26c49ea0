// A record that no majority ever had can look like one that a disk has lost.

#include "protocol/layout/notices.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// A host that is cut from A and B leaves a record on C alone. C dies, and another host restarts, so
// that it cannot tell whether A or B has lost that record.
struct UnsavedRecord : testing::Test {
  void leave_it_and_lose_c(Duration later) {
    stage.wait(1min);
    stage.hide(kHolder, {kA, kB});
    stage.wait(1s);
    stage.ask(kHolder, "other", 5s);
    stage.wait(later);
    // Its audit posts the record, if C is still there.
    if (later > 1min) restart(kWitness);
    stage.kill_disk(kC);
    stage.wait(1min);
    restart(kRival);
  }
  void restart(HostNumber host) {
    stage.kill_daemon(host, 500ms);
    stage.wait(2min);
  }

  Stage stage;
};

// The witness has kept its connections, so it knows that A and B never had the record.
TEST_F(UnsavedRecord, HoldsUpNoNewName) {
  leave_it_and_lose_c(30s);
  EXPECT_THAT(stage.await(stage.ask(kRival, {.lease = "new", .names_disk = false})), granted());
}

// Here too A and B lack the record. But B has just restarted, and the lease was granted.
TEST_F(UnsavedRecord, IsNotWhatARestoredDiskLacks) {
  stage.wait(1min);
  const HostId id = stage.id_of(kHolder).value();
  stage.hide(kHolder, {kA});
  const Storage old_b = stage.contents(kB);
  const AcquireResult grant = stage.acquire(kHolder, "vm", 5s);
  ASSERT_THAT(grant, granted());
  stage.kill_host(kHolder);
  stage.swap_disk(kB, old_b);
  stage.wait(10s);

  const Buffer page = stage.contents(kA).read(stage.layout().notice_page(id), 1);
  EXPECT_GE(decode_notices(sector_at(*page, 0))[Layout::place_in_notice_page(id)].highest,
            grant.generation);
}

struct UnsavedRecordAndOffer : UnsavedRecord {
  void expect_rival_to_take_an_offer_of(HostNumber giver, Duration later) {
    const Generation generation = stage.acquire(giver, lease).generation;
    leave_it_and_lose_c(later);
    stage.clients(giver).offer(lease, [](const auto& offer) { EXPECT_TRUE(offer); });
    stage.wait(1s);
    EXPECT_THAT(
        stage.await(stage.ask(kRival, {.lease = lease, .wait = 5s, .presents = generation})),
        granted());
  }

  const std::string lease = image_on(kA);
};

TEST_F(UnsavedRecordAndOffer, HoldsUpNoLaterHandover) {
  expect_rival_to_take_an_offer_of(kWitness, 30s);
}

TEST_F(UnsavedRecordAndOffer, HoldsUpNoLaterTakeBack) {
  expect_rival_to_take_an_offer_of(kRival, 30s);
}

TEST_F(UnsavedRecordAndOffer, HoldsUpNoLaterHandoverOnceAnAuditHasPostedIt) {
  expect_rival_to_take_an_offer_of(kWitness, 5min);
}

TEST_F(UnsavedRecordAndOffer, HoldsUpNoLaterTakeBackOnceAnAuditHasPostedIt) {
  expect_rival_to_take_an_offer_of(kRival, 5min);
}

}  // namespace
}  // namespace tenure::sim
