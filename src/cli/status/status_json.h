#pragma once

#include <string>

#include "cli/json.h"
#include "cli/status/status_facts.h"
#include "tenure/lost.h"
#include "tenure/types.h"

namespace tenure::cli {

Json holder_as_json(const LeaseHolder& holder);
Json lease_as_json(const Status::Lease& lease);
Json leader_as_json(const std::string& election, const Leader& leader);
Json lost_as_json(const LostLease& lease);

Json status_as_json(const Status& status, const Health& health);

}  // namespace tenure::cli
