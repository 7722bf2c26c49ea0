#include "daemon/restart/unapplied_settings.h"

#include <cstdlib>

#include "base/in_quotes.h"
#include "protocol/core/membership.h"

namespace tenure {
namespace {

constexpr const char* kFeedersVariable = "TENURE_FEEDERS_SETTINGS";

std::string feeders_settings(const Config& config) {
  return fmt::format("device = {} and allow_softdog = {}",
                     in_quotes(config.watchdog_device.value_or("")), config.allow_softdog);
}

}  // namespace

void remember_feeders_settings(const Config& config) {
  setenv(kFeedersVariable, feeders_settings(config).c_str(), /*replace=*/0);
}

std::vector<std::string> unapplied_settings(const Config& config, NodeConfig& node) {
  std::vector<std::string> unapplied;
  if (const char* const first = std::getenv(kFeedersVariable);
      first != nullptr && first != feeders_settings(config)) {
    unapplied.push_back(fmt::format(
        "[watchdog] has {}, which needs this host to leave, and tenure-watchdog to start again",
        feeders_settings(config)));
  }
  const auto joined = Membership::identity_in(*node.notebook);
  if (!joined) return unapplied;
  const auto note = [&](std::string_view key, const auto& wanted, const auto& kept) {
    unapplied.push_back(fmt::format("{} is {}, but stays {} until this host leaves and joins again",
                                    key, wanted, kept));
  };
  if (node.host_id && node.host_id != joined->id) note("host_id", *node.host_id, joined->id);
  if (node.host_name != joined->host_name)
    note("name", in_quotes(node.host_name), in_quotes(joined->host_name));
  node.host_name = joined->host_name;
  return unapplied;
}

}  // namespace tenure
