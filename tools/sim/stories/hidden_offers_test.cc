// A dead receiver's ID is used again while no disk that says what it took can be read.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

constexpr HostNumber kGiver = 0;
constexpr HostNumber kReceiver = 1;

enum class Loss { kRecordAndArea, kArea };

// The offer is taken on A and B. The receiver dies, B forgets, and only the witness reaches A.
struct HiddenReceiver : testing::TestWithParam<Loss> {
  HiddenReceiver() {
    stage.wait(2min);
    generation = stage.acquire(kGiver, lease).generation;
    stage.clients(kGiver).offer(lease, [](const std::optional<Ask>&) {});
    stage.wait(1s);
    stage.hide(kGiver, {kA});
    stage.hide(kReceiver, {kC}, 1s);
    Storage old_b = stage.contents(kB);
    EXPECT_THAT(stage.await(present(kReceiver)), granted());
    stage.kill_host(kReceiver);
    stage.wait(10ms);
    const SectorNo record = stage.layout().record(id);
    if (GetParam() == Loss::kArea) old_b.write(record, *stage.contents(kA).read(record, 1));
    stage.swap_disk(kB, old_b);
    stage.wait(2min);
    stage.hide(kReceiver, {kA});
    stage.world.start(kReceiver, {.host_id = id});
    stage.wait(2min);
  }

  const Story::Call& present(HostNumber host) {
    return stage.ask(host, {.lease = lease, .wait = 10s, .presents = generation});
  }

  Stage stage;
  const std::string lease = image_on(kC);
  const HostId id = stage.id_of(kReceiver).value();
  Generation generation = 0;
};
INSTANTIATE_TEST_SUITE_P(Losses, HiddenReceiver,
                         testing::Values(Loss::kRecordAndArea, Loss::kArea));

TEST_P(HiddenReceiver, KeepsItsIdUntilTheOfferIsClosed) {
  EXPECT_THAT(stage.await(present(kGiver)), testing::Not(granted()));
  stage.clients(kGiver).close_offer(lease);
  EXPECT_TRUE(stage.joins(kReceiver));
}

// The claim of a take-back stands in the offer's place, and the offer returns if it fails.
TEST_P(HiddenReceiver, KeepsItsIdWhileTheGiverTriesToTakeTheLeaseBack) {
  stage.upon(kReceiver, {Moment::kArm, 1}, [&] {
    stage.freeze(kReceiver, Part::kDaemon, 50ms);
    present(kGiver);
    stage.when(kGiver, Moment::kWriteLanded,
               [&](DiskNumber) { stage.freeze(kGiver, Part::kDaemon, 5s); });
  });
  stage.wait(20s);
  EXPECT_EQ(stage.id_of(kReceiver), std::nullopt);
}

TEST(Handover, ALostDiskBarsNoIdIfTheOthersSayWhatItsLastHolderTook) {
  for (const bool took_an_offer : {false, true}) {
    SCOPED_TRACE(took_an_offer);
    Stage stage;
    const std::string lease = image_on(kA);
    const HostId id = stage.id_of(kReceiver).value();
    const Generation generation = stage.acquire(kGiver, lease).generation;
    stage.acquire(kGiver, "paused");
    for (const std::string& name : {lease, std::string("paused")})
      stage.clients(kGiver).offer(name, [](const std::optional<Ask>&) {});
    stage.wait(1s);
    if (took_an_offer)
      ASSERT_THAT(stage.await(stage.ask(kReceiver, {.lease = lease, .presents = generation})),
                  granted());
    stage.kill_disk(kC);
    stage.reboot(kReceiver, {.host_id = id});

    EXPECT_TRUE(stage.joins(kReceiver));
    EXPECT_TRUE(stage.clients(kGiver).offers().contains("paused"));
  }
}

// The offer is taken on A and B, and B forgets. Nothing on B or C tells of it but a pulse.
void present_again_after_b_forgets(Stage& stage, bool catches_the_loss) {
  const std::string lease = image_on(kC);
  stage.kill_host(kWitness);
  stage.wait(2min);
  const Generation generation = stage.acquire(kGiver, lease).generation;
  stage.clients(kGiver).offer(lease, [](const std::optional<Ask>&) {});
  stage.wait(1s);
  const Ask present{.lease = lease, .wait = 30s, .presents = generation};
  stage.hide(kGiver, {kA});
  stage.hide(kGiver, {kB}, 2s);
  stage.hide(kWitness, {kA});
  stage.fail_sectors({kReceiver}, {kC}, record_of(stage, kReceiver), kForGood);
  stage.fail_sectors({kReceiver}, {kA, kC}, notice_pages(stage), kForGood);
  const Storage old_b = stage.contents(kB);
  ASSERT_THAT(stage.await(stage.ask(kReceiver, present)), granted());
  stage.hide(kReceiver, {kB});
  stage.swap_disk(kB, old_b);
  stage.wait(15s);
  const HostId spare = stage.unused_id();
  stage.kill_host(kReceiver);
  stage.wait(3min);
  stage.world.start(kWitness, {.host_id = spare});
  // Once B is known to be stale, a host that lacks A may have no majority to join on.
  ASSERT_TRUE(stage.joins(kWitness) || catches_the_loss);

  EXPECT_THAT(stage.await(stage.ask(kWitness, present)), testing::Not(granted()));
}

TEST(Handover, AnOfferIsNotTakenAgainIfOnlyAPulseNamesTheRecordThatTookIt) {
  for (const bool hears_its_giver : {true, false}) {
    Stage stage;
    // With that wait, the giver renews on B before the grant, and so catches the loss.
    if (!hears_its_giver) stage.world.context().defences_off.insert("a-presenter-hears-its-giver");
    present_again_after_b_forgets(stage, hears_its_giver);
  }
}

}  // namespace
}  // namespace tenure::sim
