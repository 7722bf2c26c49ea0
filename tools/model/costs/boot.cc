#include "model/costs/boot.h"

namespace tenure::model::costs {
namespace {

constexpr int kVoucherPolls = 12;
constexpr int kOtherRequests = 12;  // For labels, the ring, the first record and the first pulse.

struct Id {
  uint64_t nonce = 0;
  bool closed = false;
};

// As core/claim.cc does. Claims that overlap can all lose, which wastes the ID.
Task<bool> claim(Fleet& fleet, Host& host, Id& id) {
  const uint64_t nonce = fleet.time.random();
  bool wins = true;
  const Requests steps{{1, [&] { id.nonce = nonce; }},
                       {1, [&] { wins = !id.closed; }},
                       {1, [&] { id.closed = true; }},
                       {1, [&] { wins = id.nonce == nonce; }}};
  for (const Request& step : steps) {
    if (wins) co_await host.port.run(Requests(1, step));
  }
  co_return wins;
}

Task<> join(Fleet& fleet, Host& host, std::vector<Id>& ids, int width, int& joined) {
  co_await fleet.time.sleep(fleet.time.scheduler().random_up_to(1s));
  for (bool won = false; !won;) {
    const int first = fleet.time.below(ids.size() / width) * width;
    std::vector<int> open;
    const auto see_doors = [&] {
      for (int id = first; id < first + width; ++id) {
        if (!ids[id].closed) open.push_back(id);
      }
    };
    // The board, the pulses, the records and the doors.
    const Requests survey{{1 + width / 28}, {width}, {width}, {2 * width, see_doors}};
    co_await host.port.run(survey);
    for (int tries = 0; tries < 3 && !open.empty() && !won; ++tries)
      won = co_await claim(fleet, host, ids[open[fleet.time.below(open.size())]]);
  }
  Requests rest(fleet.shape.rows + kVoucherPolls + kOtherRequests);
  rest.push_back({width});  // The records again, for news of a replaced disk.
  co_await host.port.run(rest);
  ++joined;
}

}  // namespace

double seconds_to_boot(const Shape& shape, Survey survey) {
  Fleet fleet(shape);
  std::vector<Id> ids(fleet.groups.size() * shape.group);
  const int width = survey == Survey::kEveryId ? ids.size() : shape.group;
  int joined = 0;
  for (Host& host : fleet.hosts) fleet.tasks.spawn(join(fleet, host, ids, width, joined));
  return fleet.time.run_until([&] { return joined == shape.hosts; }, 300s)
             ? to_seconds(fleet.time.now().time_since_epoch())
             : std::numeric_limits<double>::infinity();
}

}  // namespace tenure::model::costs
