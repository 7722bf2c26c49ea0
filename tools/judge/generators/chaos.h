#pragma once

#include "judge/generators/script.h"

namespace tenure::judge {

// Random faults of every kind, under churn with image writes. Returns the run's duration.
double write_chaos(Script& script);

}  // namespace tenure::judge
