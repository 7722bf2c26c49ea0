#pragma once

#include <functional>
#include <optional>

#include "model/cache/world.h"

namespace tenure::model::cache {

// One host's connection to one disk, as of when it is made.
struct Link {
  Link(Self& self, int disk) : self(self), disk(disk) {}

  Self& self;
  int disk;
  World& world = self.world;
  Image& image = world.disks[disk].image;
  int session = world.disks[disk].session;
};

// Requests that are sent together. Each sector is read or written at a moment of its own.
class Trip {
 public:
  explicit Trip(Link link) : link_(link) {}

  // A bad sector is unknown. Without the rule, it is taken for a blank one.
  template <typename T>
  void read(const T& sector, std::optional<T>& into, std::optional<Rule> rule = {}) {
    if (!world_.strikes(world_.weather.bad)) {
      reads_.emplace_back(arrival_after(world_.lag()), [&] { into = sector; });
    } else if (rule && !world_.keeps(*rule)) {
      into.emplace();
    } else {
      into.reset();
    }
  }

  // To a sector that anybody writes. Nobody drains for it, so if it fails it may land at any time.
  template <typename T>
  void write(T& sector, T value) {
    ok_ &= send([&sector, value] { sector = value; });
  }
  Nonce write_nonce(Nonce& sector);

  // To one of the host's own. It has ended by the time that it fails, and by the host's verdict.
  template <typename T>
  void write_own(T& sector, T value) {
    send_own([&sector, value] { sector = value; });
  }

  // Returns whether all succeeded, on a connection that has not broken.
  Task<bool> finish();

 private:
  using Effect = std::function<void()>;

  Time arrival_after(Duration lag);
  Time next_landing();
  bool send(const Effect& effect);
  void send_own(Effect effect);

  Link link_;
  World& world_ = link_.world;
  const bool cut_off_ = !world_.calm && link_.self.cut_off[link_.disk];
  bool ok_ = !cut_off_;
  Time last_arrival_ = world_.time.now();
  std::vector<std::pair<Time, Effect>> reads_;
};

// Runs them side by side, each to its end.
Task<bool> all_succeed(World& world, std::vector<Task<bool>> steps);

}  // namespace tenure::model::cache
