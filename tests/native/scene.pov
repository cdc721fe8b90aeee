// A ring of balls that circles a mirror once as `clock` goes from 0 to 1.
#version 3.7;
global_settings { assumed_gamma 1 }

camera { location <0, 3, -7> look_at <0, 0.8, 0> }
light_source { <6, 9, -5> rgb 1 area_light 2 * x, 2 * z, 5, 5 }
background { rgb <0.35, 0.5, 0.8> }

plane { y, 0 pigment { checker rgb 0.85, rgb 0.25 } finish { reflection 0.1 } }
sphere { <0, 1.2, 0>, 1.2 pigment { rgb 0.1 } finish { reflection 0.8 specular 0.6 } }

#for (Ball, 0, 7)
  sphere {
    <2.6, 0.45 + abs(sin(pi * (4 * clock + Ball / 4))), 0>, 0.45
    pigment { rgb <0.5 + 0.5 * cos(Ball * pi / 4), 0.5 + 0.5 * sin(Ball * pi / 4), 0.3> }
    finish { phong 0.8 reflection 0.15 }
    rotate y * (45 * Ball + 360 * clock)
  }
#end
