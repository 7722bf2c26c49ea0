#include "model/cache/cells.h"

#include <set>

namespace tenure::model::cache {
namespace {

constexpr int kMostPolls = 8;

Task<bool> sweep_and_reply(Link link, int group, Nonce call) {
  const bool waits = link.world.keeps(Rule::kReplyAfterFlags);
  if (!waits) Trip(link).write(link.image.replies[group], call);
  if (!co_await sweep(link, group)) co_return false;
  if (waits) Trip(link).write(link.image.replies[group], call);
  co_return true;
}

}  // namespace

void read_group(Trip& trip, const Image& image, int row, int group, GroupPages& into) {
  for (int place = 0; place < kIdsInAGroup; ++place)
    trip.read(image.pages[row][group * kIdsInAGroup + place], into[place], Rule::kBadPageMatches);
}

void send_note(Link link, int row, int group, Nonce nonce, const GroupPages& pages) {
  World& world = link.world;
  Note note{nonce};
  for (const std::optional<Page>& page : pages) {
    if (page && world.keeps(Rule::kNoteHasFloor)) note.floor = std::max(note.floor, page->floor);
    const Fate fate = page ? world.fates[page->stamp.incarnation] : Fate();
    if (world.keeps(Rule::kNoteKeepsTheDead) || world.time.now() < fate.drained) {
      note.keys |= keys_of(page);
    } else {
      // Not even a floor above all its generations makes up for a dead host's names.
      note.floor = std::max(note.floor, date_of(fate.verdict));
    }
  }
  Trip(link).write(link.image.notes[row][group], note);
}

Task<bool> refresh(Link link, int row, int group) {
  Trip flagging(link);
  const Nonce nonce = flagging.write_nonce(link.image.flags[row][group]);
  const bool waits = link.world.keeps(Rule::kPagesAfterFlag);
  if (waits && !co_await flagging.finish()) co_return false;
  GroupPages pages;
  Trip reading(link);
  read_group(reading, link.image, row, group, pages);
  const bool has_read = co_await reading.finish();
  if (!waits && !co_await flagging.finish()) co_return false;
  if (has_read) send_note(link, row, group, nonce, pages);
  co_return true;
}

Task<bool> sweep(Link link, int group) {
  std::vector<Task<bool>> rows;
  rows.reserve(kRows);
  for (int row = 0; row < kRows; ++row) rows.push_back(refresh(link, row, group));
  return all_succeed(link.world, std::move(rows));
}

Task<bool> call_for_a_sweep(Link link) {
  World& world = link.world;
  const int group = group_of(link.self.id);
  Trip calling(link);
  const Nonce own = calling.write_nonce(link.image.calls[group]);
  if (!world.keeps(Rule::kSweepAfterCall) && world.time.chance(0.5))
    co_return co_await sweep_and_reply(link, group, own);
  if (!co_await calling.finish()) co_return false;

  std::set<Nonce> later_calls;
  for (int polls = 0; polls < kMostPolls || !world.keeps(Rule::kCallTimesOut); ++polls) {
    co_await world.time.sleep(world.time.about(4ms));
    std::optional<Nonce> call;
    std::optional<Nonce> reply;
    Trip poll(link);
    poll.read(link.image.calls[group], call);
    poll.read(link.image.replies[group], reply);
    if (!co_await poll.finish()) break;
    if (call == own) co_return co_await sweep_and_reply(link, group, own);
    if (call) later_calls.insert(*call);
    if (reply && (later_calls.contains(*reply) || !world.keeps(Rule::kReplyNamesLaterCall))) {
      world.reach("one host swept for another");
      co_return true;
    }
  }
  co_return false;
}

}  // namespace tenure::model::cache
