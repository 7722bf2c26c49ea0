// The clients that publish values, and those that watch.

#include "sim/world/clients.h"

namespace tenure::sim {

void Clients::publish(const std::string& lease) {
  process_.run([this, lease] {
    Holding* holding = active(lease);
    if (holding == nullptr || holding->ask.value.empty()) return;
    holding->ask.value = revised(context_.random, holding->ask.value);
    const auto act = [this, lease, value = holding->ask.value] {
      const Result<> begun = daemon_->node().publish(lease, value, [] {});
      if (!begun) context_.fail("host {} refused a value: {}", name_.host, begun.error());
    };
    tell({.act = act});
  });
}

void Clients::watch(const std::string& lease) {
  const auto act = [this, lease] {
    if (!watches_.contains(lease)) start_watch(lease, watches_[lease]);
  };
  process_.run([this, act] { tell({.act = act}); });
}

void Clients::start_watch(const std::string& lease, Watch& watch) {
  const auto told = [this, &watch](const LeaseStatus& status) {
    watch.log.add(context_, name_.host, status);
  };
  watch.id = daemon_->node().watch(lease, told).value();
}

void Clients::unwatch(const std::string& lease) {
  const auto act = [this, lease] {
    if (const auto watch = watches_.extract(lease)) daemon_->node().unwatch(watch.mapped().id);
  };
  process_.run([this, act] { tell({.act = act}); });
}

}  // namespace tenure::sim
