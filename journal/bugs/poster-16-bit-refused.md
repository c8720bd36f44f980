# Poster 16 bit refused

Found by an independent model-run test of the storefront. A PNG of 97 megapixels with 16 bits per channel was refused.

**Cause.** The limit was in decoded bytes.

**Fix.** The limit is the documented 100 megapixels.

**Cost.** Decoding one poster can take 800 MB instead of 400 MiB. Larger gray images are refused.

**Test.** `limits_the_pixels_whatever_their_depth`.
