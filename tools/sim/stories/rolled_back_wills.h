#pragma once

// A host that lacks C changes a will. B goes back by a moment, breaks no connection, and loses that
// change but no pulse. So only A has it, and nobody has noticed.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {

struct RolledBackWills : LostStage {
  const std::string vm = image_on(kA);

  void lose_a_definition(Duration runs_on = 1min) {
    wait(1min);
    lose_sight(kHolder, kC);
    wait(2min);
    run_guest(kHolder, vm, "old");
    wait(10s);
    const Storage before = contents(kB);
    ASSERT_TRUE(define(kHolder, vm, "new"));
    put_back_the_wills(before);
    wait(runs_on);
    bury(kHolder);
    wait(10s);
  }

  // The guest is lost, and then runs elsewhere and is stopped.
  void lose_a_receipt() {
    wait(1min);
    lose_sight(kRival, kC);
    wait(2min);
    run_guest(kHolder, vm, "x");
    bury(kHolder);
    const Call& rescue = start_rescue(kRival, list(kRival).at(0));
    ASSERT_THAT(await(rescue), granted());
    wait(10s);
    const Storage before = contents(kB);
    ASSERT_TRUE(finish<void>(start_settle(kRival, vm)));
    wait(200ms);
    put_back_the_wills(before);
    wait(1min);
    ASSERT_TRUE(release(kRival, vm));
    bury(kRival);
    wait(10s);
  }

  // The witness loses A, and what it had read there.
  void forget_a() {
    lose_sight(kWitness, kA);
    kill_daemon(kWitness, 100ms);
    wait(2min);
  }

 private:
  void put_back_the_wills(Storage before) {
    const Range wills = full_layout(kWitness).wills();
    Storage after = contents(kB);
    after.write(wills.first, *before.read(wills.first, wills.count));
    roll_back_unseen(kB, after);
  }
};

}  // namespace tenure::sim
