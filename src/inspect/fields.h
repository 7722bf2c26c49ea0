#pragma once

// Each kind of sector as JSON. A sector that is as the format left it gives null.

#include <nlohmann/json.hpp>

#include "inspect/parts.h"

namespace tenure::inspect {

// For notices, `part.id` picks one from the page.
nlohmann::ordered_json fields_of(const Part& part, SectorNo address, SectorView sector);

}  // namespace tenure::inspect
