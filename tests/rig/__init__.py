"""The black-box rig of the cases and the audit. It shares no code with the product; see README.md."""
