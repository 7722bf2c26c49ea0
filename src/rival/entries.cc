#include "rival/entries.h"

namespace tenure::rival {

Entries::Entries(Disks& disks, Roster& roster, Areas& /*areas*/, Membership& member)
    : scheduler_(disks.scheduler()), vigil_(disks, roster) {
  for (size_t place = 0; place < disks.size(); ++place)
    acceptors_.emplace_back(Voter{disks, roster, member, vigil_, place});
}

std::shared_ptr<Round> Entries::begin(Proposal proposal) {
  std::shared_ptr<Round>& round = rounds_[proposal.lease];
  if (round) end(*round);
  return round = std::make_shared<Round>(std::move(proposal), scheduler_);
}

void Entries::ask(const std::shared_ptr<Round>& round, size_t place) {
  round->asked.set(place);
  tasks_.spawn(collect(round, place));
}

Task<> Entries::collect(std::shared_ptr<Round> round, size_t place) {
  const Vote vote = co_await acceptors_[place].vote(round->proposal);
  round->votes[place] = vote;
  round->changed.notify();
  if (!vote.must_free) co_return;
  co_await round->changed.until([&] { return !round->proposal.wanted; });
  co_await acceptors_[place].free(vote);
}

void Entries::rest(const std::string& lease) {
  if (offers_.contains(lease)) return;
  if (const auto round = rounds_.extract(lease)) end(*round.mapped());
}

void Entries::end(Round& round) {
  round.proposal.wanted = false;
  round.changed.notify();
}

Generation Entries::offer(const std::string& lease) const {
  const auto found = offers_.find(lease);
  return found != offers_.end() ? found->second : 0;
}

}  // namespace tenure::rival
