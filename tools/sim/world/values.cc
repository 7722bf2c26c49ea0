#include "sim/world/values.h"

#include <algorithm>
#include <charconv>

namespace tenure::sim {
namespace {

// A value is "token:revision", and then padding.
std::string compose(Random& random, std::string_view token, size_t revision) {
  std::string value = fmt::format("{}:{}", token, revision);
  value.resize(random.between(static_cast<uint32_t>(value.size()), kMaxValueBytes), '\0');
  return value;
}

std::string token_of(const std::string& value) { return value.substr(0, value.find(':')); }

size_t revision_of(const std::string& value) {
  size_t revision = 0;
  if (const size_t colon = value.find(':'); colon != std::string::npos)
    std::from_chars(&value[colon + 1], value.data() + value.size(), revision);
  return revision;
}

}  // namespace

std::string fresh_value(Random& random) {
  return compose(random, std::to_string(random.next()), 0);
}

std::string revised(Random& random, const std::string& value) {
  return compose(random, token_of(value), revision_of(value) + 1);
}

void check_value(Context& context, const std::string& lease, Generation term,
                 const std::string& value) {
  const std::string token = token_of(value);
  const std::string& known = context.ledger.values.try_emplace({lease, term}, token).first->second;
  if (known == token) return;
  context.fail("term {} of {} has the value '{}', but was seen with '{}'", term, lease, token,
               known);
}

void WatchLog::add(Context& context, HostNumber host, const LeaseStatus& status) {
  context.trace("host {} hears that {} has generation {}", host, status.lease,
                status.holder ? status.holder->generation : 0);
  if (std::exchange(last_, status) == status)
    context.fail("host {} is told of {}, but its watch saw no change", host, status.lease);
  if (!status.holder) {
    ended_ = newest_.first;
    return;
  }
  const Generation term = status.holder->generation;
  if (!status.offered) check_value(context, status.lease, term, status.value);
  const std::pair seen(term, status.offered ? SIZE_MAX : revision_of(status.value));
  if (seen < std::exchange(newest_, seen) || term <= ended_)
    context.fail("host {} is told of {}, but its watch saw newer before", host, status.lease);
}

}  // namespace tenure::sim
