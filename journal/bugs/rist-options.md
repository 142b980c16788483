# A RIST buffer of 0 ended the node

An independent review found that librist exits on it. The URL is now refused, which `StreamUrl.AMistakeNamesItsCure` holds.
