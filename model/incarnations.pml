/* Several incarnations of one host ID on disks that are restored: roster/stray_records.cc,
 * layout/notices.cc and roster/roster.cc.
 *
 * A claim is one step, since claim.pml shows that it has one winner. A host that reads only two
 * disks is blind, and may repeat an epoch. While no host runs, any disks may be wiped or restored.
 * While one runs, one disk may, and then counts only in a read of all three until that host has
 * written again or ended. Each reader is a new daemon, which has nothing to go by but the disks.
 * Each incarnation holds one lease, and all write to one image disk.
 *
 * No copy brings back an epoch that all three disks had lost. That is the search without
 * lost_for_good. The code also names hosts that were not blind: see
 * journal/bugs/I1.md.
 *
 * small: HOSTS=2 EPOCHS=2 COPIES=1
 * large: HOSTS=3 EPOCHS=2 COPIES=0
 *
 * without verdict_names_the_blind breaks no_verdict_on_a_runner
 * without verdict_names_the_blind breaks drained_first
 * without every_incarnation breaks one_runner HOSTS=3 COPIES=0
 * without successor_on_a_majority breaks no_verdict_on_a_runner HOSTS=3 COPIES=0
 * without drains_of_one_verdict breaks drained_first
 * without new_verdict_clears_drains breaks drained_first
 * without inherit_from_all breaks drained_first HOSTS=3 COPIES=0
 * without own_drains_after_the_blind breaks drained_first HOSTS=3 COPIES=0
 * without drain_before_posting breaks drained_first
 * without lost_for_good breaks no_verdict_on_a_runner
 *
 * reach epoch_repeated
 * reach runner_outranked
 * reach runner_restored
 * reach outranked_host_judged
 */
#include "common.inc"

mtype = { verdict_names_the_blind, every_incarnation, successor_on_a_majority,
          drains_of_one_verdict, new_verdict_clears_drains, inherit_from_all,
          own_drains_after_the_blind, drain_before_posting, lost_for_good };
mtype = { one_runner, no_verdict_on_a_runner, drained_first };
mtype = { epoch_repeated, runner_outranked, runner_restored, outranked_host_judged };

/* A notice is one byte, so that the higher verdict is the higher number. */
#define NOTICE(retired, round, named) (16 * (retired) + 8 * (round) + 2 * (named))
#define RETIRED(n) ((n) / 16)
#define ROUND(n) ((n) / 8 % 2)
#define NAMED(n) ((n) / 2 % 4)
#define DRAINED(n) ((n) % 2)

typedef Disk {
  byte record;           /* Its incarnation, from 1. */
  byte notice;
  bool behind;           /* It has been restored under the running host. */
  bool copied;
  byte old_record;
  byte old_notice
};
Disk disk[DISKS];

byte joined;
byte runner;
byte epoch[HOSTS + 1];
byte blind;              /* These five are sets of incarnations. */
byte covers[HOSTS + 1];  /* Whose leases its filter has. */
byte after_the_blind;
byte stranded;           /* Some host has posted that they have had heirs. */
byte outwaited;          /* The same, that they have ended and been drained for. */
byte late;               /* Their writes may still land. */

/* What the last look found. */
hidden byte i, j, count, notice, newest, shown, succeeded, judged, ended;

#define DISK_KEY(d) (disk[d].record + 4 * disk[d].notice + 1024 * disk[d].behind + \
                     2048 * disk[d].copied)
inline swap_disks(a, b) {
  swap(disk[a].record, disk[b].record);
  swap(disk[a].notice, disk[b].notice);
  swap(disk[a].behind, disk[b].behind);
  swap(disk[a].copied, disk[b].copied);
  swap(disk[a].old_record, disk[b].old_record);
  swap(disk[a].old_notice, disk[b].old_notice)
}

#define ALL 7
#define is_behind(d) disk[d].behind
#define is_copied(d) disk[d].copied
#define is_read_behind(d) (has(read, d) && disk[d].behind)
#define TRUSTED (read == ALL || !ANY_DISK(is_read_behind))
#define RANK(h) (2 * epoch[h] + has(blind, h))

/* Roster::read and StrayRecords::look_at. Between equal ranks the salts decide, and here the
 * earlier incarnation wins, which is the worse case. */
inline look() {
  notice = 0; newest = 0; shown = 0; succeeded = stranded; judged = outwaited;
  for (i : 0 .. DISKS - 1) {
    j = (has(read, i) -> disk[i].record : 0);
    when(has(read, i), raise(notice, disk[i].notice));
    when(j != 0, add(shown, j));
    when(RANK(j) > RANK(newest) || (RANK(j) == RANK(newest) && j < newest), newest = j)
  }
  for (i : 0 .. DISKS - 1) {
    when(!with(drains_of_one_verdict) && has(read, i) && RETIRED(disk[i].notice) == RETIRED(notice),
         notice = notice | DRAINED(disk[i].notice))
  }
  for (j : 1 .. HOSTS) {
    count = 0;
    for (i : 0 .. DISKS - 1) { when(has(read, i) && epoch[disk[i].record] > epoch[j], count++) }
    when(count > (has(blind, j) && with(successor_on_a_majority)), add(succeeded, j));
    when(RETIRED(notice) >= epoch[j] &&
         (!has(blind, j) || NAMED(notice) == j || !with(verdict_names_the_blind)), add(judged, j))
  }
  ended = succeeded | judged
}

/* A ballot passes an incarnation that has ended, and takes the board's word for its drain. */
inline check_a_ballot() {
  look();
  check(no_verdict_on_a_runner, runner == 0 || !has(ended, runner));
  for (j : 1 .. HOSTS) {
    check(drained_first,
          !has(shown & judged & ~succeeded, j) || !DRAINED(notice) || (covers[j] & late) == 0)
  }
  /* The same for what a running host has inherited. */
  check(drained_first,
        runner == 0 || newest != runner || RETIRED(notice) + 1 != epoch[runner] ||
        !DRAINED(notice) || has(after_the_blind, runner) || (covers[runner] & late) == 0);
  reach(runner_outranked, runner != 0 && newest != runner);
  reach(runner_restored, runner != 0 && newest != runner && ANY_DISK(is_behind));
  reach(outranked_host_judged, ROUND(notice) == 1 && DRAINED(notice))
}

/* Joiner::take. An incarnation with no verdict has been watched for a fence time. */
inline join() {
  check(one_runner, runner == 0);
  joined++;
  epoch[joined] = RETIRED(notice) + 1;
  when(read != ALL, add(blind, joined));
  for (j : 1 .. joined - 1) {
    reach(epoch_repeated, epoch[j] == epoch[joined]);
    if
    :: has(shown & ~succeeded, j) && (j == newest || has(blind, j)) ->
       if
       :: !(has(judged, j) && DRAINED(notice)) && (j == newest || with(inherit_from_all)) ->
          covers[joined] = covers[joined] | covers[j];
          when(has(blind | after_the_blind, j) && with(own_drains_after_the_blind),
               add(after_the_blind, joined))
       :: else
       fi;
       check(drained_first, (covers[j] & late & ~covers[joined]) == 0)
    :: else
    fi
  }
  add(covers[joined], joined);
  for (i : 0 .. DISKS - 1) { when(has(written, i), disk[i].record = joined) }
  for (i : 0 .. DISKS - 1) {
    when(read == ALL && with(lost_for_good) &&
         MAX(epoch[disk[i].old_record], RETIRED(disk[i].old_notice)) >= epoch[joined],
         disk[i].old_record = 0; disk[i].old_notice = 0)
  }
  runner = joined
}

#define IS_FREE (RETIRED(notice) >= epoch[newest] && RETIRED(notice) < EPOCHS && \
                 (!has(shown & ~ended, runner) || !with(every_incarnation)))

proctype joiner(byte read; byte written) {
  do
  :: STEP(TRUSTED, check_a_ballot(); when(joined < HOSTS && IS_FREE, join()))
  :: STEP(TRUSTED, look(); stranded = stranded | (succeeded & shown & blind))
  :: STEP(TRUSTED && runner == 0 && (late == 0 || !with(drain_before_posting)),
       look(); outwaited = outwaited | (shown & ~ended))
  od
}

/* Roster::retire, for a host that this judge has watched. One that is outranked was revived. */
proctype judge(byte read; byte d; byte h) {
  do
  :: STEP(TRUSTED && h <= joined && h != runner,
       look();
       j = (has(blind, h) -> h : NAMED(notice));
       if
       :: has(shown & ~ended, h) && epoch[h] > RETIRED(notice) ->
          disk[d].notice = NOTICE(epoch[h], 0, j)
       :: has(shown & ~ended, h) && epoch[h] <= RETIRED(notice) && ROUND(notice) == 0 ->
          disk[d].notice = NOTICE(RETIRED(notice), 1, j) +
                           (DRAINED(notice) && !with(new_verdict_clears_drains))
       :: else
       fi)
  od
}

inline restore(to_record, to_notice) {
  disk[d].record = to_record;
  disk[d].notice = to_notice;
  disk[d].behind = runner != 0
}

#define has_runner(d) (disk[d].record == runner)
inline catch_up() { for (i : 0 .. DISKS - 1) { disk[i].behind = false } }

proctype array(byte d) {
  do
  :: STEP(runner != 0, disk[d].record = runner; when(MAJORITY(has_runner), catch_up()))
  :: STEP(runner != 0, add(late, runner); runner = 0; catch_up())
  /* A drain check, and a post of another disk's notice, which may hide a later one. */
  :: STEP(RETIRED(disk[d].notice) > 0, late = 0; disk[d].notice = disk[d].notice | 1)
  :: STEP(true, disk[d].notice = disk[(d + 1) % DISKS].notice)
  :: STEP(true, disk[d].notice = disk[(d + 2) % DISKS].notice)
  :: STEP(COPIES > 0 && !ANY_DISK(is_copied),
       disk[d].copied = true; disk[d].old_record = disk[d].record;
       disk[d].old_notice = disk[d].notice)
  :: STEP(!ANY_DISK(is_behind), restore(disk[d].old_record, disk[d].old_notice))
  od
}

init {
  byte read, d, h;
  atomic {
    for (d : 0 .. DISKS - 1) {
      run array(d);
      run joiner(ALL, ALL - (1 << d));
      run joiner(ALL - (1 << d), ALL - (1 << d));
      for (read : 3 .. ALL) {
        for (h : 1 .. HOSTS) { when(read != 4 && has(read, d), run judge(read, d, h)) }
      }
    }
  }
}
