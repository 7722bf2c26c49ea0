#include "client/batches.h"

#include "client/core.h"
#include "client/shared_connection.h"

namespace tenure::batches {
namespace {

using Turn = SharedConnection::Turn;
using SharedList = std::shared_ptr<const wire::Packed>;

Expected<> await_decisions(Turn& turn, wire::Id id, const size_t& undecided, Client::Wait wait) {
  Acquires& acquires = turn.core().acquires;
  for (const Client::Wait began = lease_time(); undecided > 0;) {
    Expected<> news =
        turn.wait([&] { return undecided == 0 || acquires.has_paths_to_check(id); },
                  SharedConnection::patience_for(std::max(wait, kNoWait) - (lease_time() - began)));
    if (!news || undecided == 0) return news;
    if (const Result<> sound = acquires.check_paths(id); !sound)
      return fail(ErrorCode::kDisconnected, "{}", sound.error());
  }
  return {};
}

// Returns once each lease has had its decision. After an error, no more will come.
Expected<> acquire(Client& client, const SharedList& leases, Client::Wait wait, bool together,
                   const Canceller* canceller,
                   const std::function<void(wire::Decision&)>& decided) {
  size_t undecided = leases->size();
  Picks untold;  // The grants so far, until the caller is sure to hear of them.
  std::vector<uint64_t> generations;
  const auto on_decisions = [&](std::span<wire::Decision> decisions) {
    undecided -= decisions.size();
    for (wire::Decision& decision : decisions) {
      if (!decision.error) {
        untold.names.push_back(leases->name(decision.index));
        generations.push_back(decision.generation);
      }
      decided(decision);
    }
  };
  return SharedConnection::of(client).use(canceller, [&](Turn& turn) {
    // A cancelled thread leaves by unwinding.
    const OnExit give_back([&] {
      untold.generations = generations;
      if (!untold.names.empty())
        std::ignore = turn.core().release(untold, Writes::kEnded, Ends::kGrantFirst, [](auto) {});
    });
    return turn.core()
        .acquires.start(leases, wait, together, this_caller(), on_decisions)
        .and_then([&](wire::Id id) {
          // Also for an exception: the callback points into this frame.
          const auto abandon = [&turn](const wire::Id* open) { turn->abandon(*open); };
          const std::unique_ptr<const wire::Id, decltype(abandon)> open(&id, abandon);
          Expected<> ended = await_decisions(turn, id, undecided, wait);
          untold.names.clear();
          return ended;
        });
  });
}

}  // namespace

Grants acquire_each(Client& client, wire::Packed leases, Client::Wait wait,
                    const Canceller* canceller) {
  const SharedList list = std::make_shared<wire::Packed>(std::move(leases));
  Grants grants{std::vector<uint64_t>(list->size())};
  const Expected<> ended = acquire(client, list, wait, false, canceller, [&](auto& decision) {
    if (decision.error) {
      grants.errors.emplace(decision.index, std::move(*decision.error));
    } else {
      grants.generations[decision.index] = decision.generation;
    }
  });
  for (size_t index = 0; !ended && index < list->size(); ++index) {
    if (grants.generations[index] != 0 || grants.errors.contains(index)) continue;
    grants.errors.emplace(index, ended.error()).first->second.lease = list->name(index);
  }
  return grants;
}

Expected<std::vector<uint64_t>> acquire_all(Client& client, wire::Packed leases, Client::Wait wait,
                                            const Canceller* canceller) {
  Expected<std::vector<uint64_t>> all(tl::in_place, leases.size());
  const auto decided = [&](wire::Decision& decision) {
    if (!all) return;
    if (!decision.error) return void((*all)[decision.index] = decision.generation);
    Error& error = *decision.error;
    error.message = fmt::format("{}: {}", in_quotes(error.lease), error.message);
    all = tl::make_unexpected(std::move(error));
  };
  const SharedList list = std::make_shared<wire::Packed>(std::move(leases));
  return acquire(client, list, wait, true, canceller, decided).and_then([&] {
    return std::move(all);
  });
}

// A canceller that is already used must not keep leases held, so it only ends the wait.
Expected<> release(Client& client, Picks picks, Writes writes, Ends ends,
                   const Canceller* canceller) {
  const NoThreadCancel whole;  // Destructors call it.
  picks.caller = this_caller();
  return SharedConnection::of(client).use(nullptr, [&](Turn& turn) {
    turn.heed(canceller);
    return turn.await<void>(
        [&](auto done) { return turn.core().release(picks, writes, ends, done); });
  });
}

Expected<> offer(Client& client, Picks picks, const Canceller* canceller) {
  picks.caller = this_caller();
  return SharedConnection::of(client).use(nullptr, [&](Turn& turn) {
    turn.heed(canceller);
    return turn.await<void>([&](auto done) { return turn.core().offer(picks, done); });
  });
}

void add_guard(Client& client, std::string_view name, uint64_t generation, const void* guard) {
  std::ignore = SharedConnection::of(client).use(nullptr, [&](Turn& turn) {
    turn.core().holdings.add_guard(name, generation, guard);
    return Expected<>();
  });
}

void forget_writes(Client& client) {
  std::ignore = SharedConnection::of(client).use(nullptr, [](Turn& turn) {
    turn.core().holdings.forget_writes();
    return Expected<>();
  });
}

}  // namespace tenure::batches
