//! What should run where: placement, drains and the API.
